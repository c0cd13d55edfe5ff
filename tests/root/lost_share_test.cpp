#include <gtest/gtest.h>

#include "model/instrument/load.hpp"
#include "pipeline/root/composer.hpp"

namespace halvard::root {
namespace {

constexpr SourceIndex kHalvedBank = 1;
constexpr uint64_t kHalvedPulses = 20;

/// A run with one pulse of 1 uAh in each window. Each of the bank's two shares has one event in it,
/// and comes in a frame of its own. In the last window, `lost` is written off.
Exposure run_that_lost(std::optional<uint32_t> lost) {
  const Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "x"
    pulse_hz = 10
    bank = [{ name = "a", width = 2, height = 1, first_id = 0 }])");
  FrameState state;
  for (Pulse pulse; pulse.value < kHalvedPulses; ++pulse) {
    const Window window{
        .begin = pulse, .end = pulse + 1, .run = 1, .pulses = {{.pulse = pulse, .charge_uah = 1}}};
    std::vector<Progress> progress(instrument.sources.size());
    progress[kHalvedBank] = {{pulse, pulse}, window.end};
    std::optional<Frame> last;
    for (Share share; share.value < 2; ++share) {
      const bool gone = lost == share.value && window.end.value == kHalvedPulses;
      const Coverage cover{.source = kHalvedBank,
                           .shares = {share},
                           .share_count = 2,
                           .tallies = {.saved = gone ? 0U : 1U},
                           .lost = gone};
      progress[kHalvedBank].frontier[share.value] = window.end;
      const Commit commit = compose(instrument, state, window, {.covers = {cover}}, progress,
                                    last ? &*last : nullptr);
      state.apply(commit);
      last = commit.frame;
    }
  }
  return state.runs.at(1).exposure;
}

TEST(ALostShare, LeavesTheRateWithinItsDoubt) {
  EXPECT_EQ(run_that_lost(std::nullopt).beam_doubt(), 0);
  for (const uint32_t lost : {0U, 1U}) {
    const Exposure exposure = run_that_lost(lost);
    EXPECT_EQ(exposure.tallies_of(kHalvedBank).saved, 2 * kHalvedPulses - 1);
    EXPECT_EQ(exposure.of(kHalvedBank).charge_uah, kHalvedPulses);
    EXPECT_NEAR(exposure.beam_doubt(), 1.0 / kHalvedPulses, 1e-9) << lost;
  }
}

}  // namespace
}  // namespace halvard::root
