#include <gtest/gtest.h>

#include <random>

#include "pipeline/frames/frame_state.hpp"

namespace halvard {
namespace {

Frame frame_of(uint64_t window, uint64_t seq) {
  return {.seq = seq, .window = {{6 * window}, {6 * window + 6}}, .missing = {"left"}};
}

TEST(OpenWindows, OfADayOfSilenceTakeLittleMoreThanThoseThatAreHeld) {
  constexpr uint64_t kWindows = 864'000;
  FrameState state;
  state.open.hold_at_most(100);
  for (uint64_t window = 0; window < kWindows; ++window)
    state.open.update(frame_of(window, window + 1));
  const Bytes checkpoint = encode(state);
  EXPECT_LT(checkpoint.size(), 30'000);
  EXPECT_EQ(decode<FrameState>(checkpoint).value().open.size(), kWindows);
}

TEST(OpenWindows, KnowWhatAMapOfAllTheirFramesKnows) {
  std::mt19937_64 random(1);
  FrameState state;
  std::map<Pulse, Frame> all;
  uint64_t published = 0;
  for (uint64_t seq = 1; seq < 20'000; seq += 1 + random() % 40) {
    const bool corrects = !all.empty() && random() % 2 == 0;
    Frame frame = corrects ? std::next(all.begin(), static_cast<int>(random() % all.size()))->second
                           : frame_of(published++, seq);
    frame.seq = seq;
    frame.complete = corrects && random() % 3 == 0;
    if (random() % 8 == 0) frame.unheard = {static_cast<SourceIndex>(random() % 2)};
    all[frame.window.begin] = frame;
    if (frame.complete) all.erase(frame.window.begin);
    state.open.hold_at_most(8);
    state.open.update(frame);
    state = decode<FrameState>(encode(state)).value();

    const OpenWindows& open = state.open;
    ASSERT_LE(open.held(), 8);
    ASSERT_EQ(open.size(), all.size());
    if (all.empty()) continue;
    ASSERT_EQ(open.oldest().window.begin, all.begin()->first);
    ASSERT_EQ(open.newest().window.end, all.rbegin()->second.window.end);
    for (Pulse begin; begin.value < 6 * published; begin = begin + 6) {
      ASSERT_EQ(open.outline(begin) != nullptr, all.contains(begin));
      if (!all.contains(begin)) continue;
      ASSERT_EQ(open.outline(begin)->unheard, all[begin].unheard);
      const Offset at{all[begin].seq - 1};
      const auto stretch = open.shelved_from(begin);
      ASSERT_TRUE(stretch ? stretch->first <= at && at <= stretch->last
                          : open.find(begin)->seq == all[begin].seq);
    }
  }
  EXPECT_GT(state.open.size(), 100);
}

}  // namespace
}  // namespace halvard
