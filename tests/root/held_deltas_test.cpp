#include "pipeline/root/held_deltas.hpp"

#include <gtest/gtest.h>

namespace halvard::root {
namespace {

/// Another root publishes one window of a source with four shares.
class AnotherRootsFrames : public testing::Test {
 protected:
  static constexpr SourceIndex kSource = 1;
  static constexpr Pulse kEnd{6};

  static Coverage cover_of(std::initializer_list<uint32_t> shares) {
    Coverage cover{.source = kSource, .share_count = 4};
    for (const uint32_t share : shares) cover.shares.push_back(Share{share});
    return cover;
  }

  void give(std::initializer_list<uint32_t> shares) {
    held.add({cover_of(shares), {.end = kEnd, .counts = {.tallies = {.saved = shares.size()}}}});
  }

  Commit publish(std::initializer_list<uint32_t> shares, bool complete) {
    Commit commit{.frame = Frame{.window = {.end = kEnd}, .complete = complete},
                  .covers = {cover_of(shares)}};
    frame_state.apply(commit);
    held.on_published({});
    return commit;
  }

  FrameState frame_state;
  HeldDeltas held{frame_state};
};

TEST_F(AnotherRootsFrames, LeaveOnlyTheOtherSharesToPublish) {
  give({0, 1});
  give({2, 3});
  const Commit partial = publish({0, 1}, false);
  EXPECT_FALSE(held.any_partly_published(kSource));
  EXPECT_EQ(held.bins_of(partial).value().counts.size(), 1);
  const Gathered rest = held.take({});
  ASSERT_EQ(rest.covers.size(), 1);
  EXPECT_EQ(rest.covers[0].shares, cover_of({2, 3}).shares);
  EXPECT_EQ(held.bytes(), 0);
}

TEST_F(AnotherRootsFrames, HaveTheirBinsAtHandInAnyGroupingOnceAllHaveCome) {
  give({0});
  const Commit whole = publish({0, 1, 2, 3}, true);
  give({1, 2});
  EXPECT_FALSE(held.bins_of(whole));
  give({3});
  EXPECT_EQ(held.bins_of(whole).value().counts.size(), 3);
  EXPECT_FALSE(held.oldest());
}

TEST_F(AnotherRootsFrames, ThatSplitADeltaMakeItUseless) {
  give({0, 1, 2, 3});
  const Commit partial = publish({0, 1}, false);
  EXPECT_TRUE(held.any_partly_published(kSource));
  const Commit correction = publish({2, 3}, true);
  EXPECT_FALSE(held.oldest());
  EXPECT_FALSE(held.bins_of(partial));
  EXPECT_FALSE(held.bins_of(correction));
}

}  // namespace
}  // namespace halvard::root
