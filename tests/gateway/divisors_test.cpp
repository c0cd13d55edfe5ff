#include "serve/pictures/divisors.hpp"

#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "pipeline/frames/run_gaps.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {
namespace {

using testing::ElementsAre;

constexpr SourceIndex kMonitor = 3;
const HistogramSpec kImage;
const HistogramSpec kSummed{.axis = Axis{}};

Instrument instrument() {
  return sim::ingest_instrument();
}

/// For each uAh the banks count 10 and 30, and the monitor 2. They had 8, 4 and 2 uAh.
Exposure uneven() {
  return {.pulses = 8,
          .good_pulses = 8,
          .charge_uah = 8,
          .tallies = {{}, {.saved = 80}, {.saved = 120}, {.saved = 7, .vetoed = 3}},
          .live = {{8, 8, 8}, {8, 8, 8}, {4, 4, 4}, {2, 2, 2}}};
}

TEST(Divisors, EachBankHasItsOwn) {
  EXPECT_THAT(divisors_for({.by_charge = true}, instrument(), kImage, uneven()), ElementsAre(8, 4));
  EXPECT_THAT(divisors_for({.by_monitor = kMonitor}, instrument(), kImage, uneven()),
              ElementsAre(16, 8));
}

TEST(Divisors, ASumOverBanksWithDifferentChargesIsRefusedByName) {
  EXPECT_THAT([] { divisors_for({.by_charge = true}, instrument(), kSummed, uneven()); },
              testing::ThrowsMessage<Refusal>(testing::HasSubstr("left for 8, right for 4")));
  EXPECT_EQ(divisors_of(instrument(), kSummed, uneven()).summed.charge_uah, 0);
}

TEST(Divisors, ASumOverBanksHasTheChargeThatEachHad) {
  Exposure even = uneven();
  even.live[1] = {4, 4, 4};
  EXPECT_THAT(divisors_for({.by_charge = true}, instrument(), kSummed, even), ElementsAre(4));
}

TEST(Divisors, ASumOverBanksOfWhichOneWasAwayThroughoutIsRefused) {
  Exposure lacking = uneven();
  lacking.live[1] = {};
  EXPECT_THAT([&] { divisors_for({.by_charge = true}, instrument(), kSummed, lacking); },
              testing::ThrowsMessage<Refusal>(testing::HasSubstr("left for 0, right for 4")));
}

TEST(Divisors, AMonitorsHistogramHasTheMonitorsCharge) {
  const HistogramSpec spec{.axis = Axis{}, .monitor = "monitor"};
  EXPECT_THAT(divisors_for({.by_charge = true}, instrument(), spec, uneven()), ElementsAre(2));
}

TEST(Divisors, RefuseToDivideByNothing) {
  EXPECT_THROW(divisors_for({.by_charge = true}, instrument(), kImage, {}), Refusal);
  EXPECT_THROW(divisors_for({.by_monitor = kMonitor}, instrument(), kImage, {}), Refusal);
}

TEST(Divisors, AnExposureWithoutLivePulsesTakesEverySourceForLive) {
  Exposure stored = uneven();
  stored.live.clear();
  EXPECT_TRUE(describe_divisors(instrument(), kImage, stored).is_null());
  stored += uneven();
  EXPECT_THAT(divisors_for({.by_charge = true}, instrument(), kImage, stored), ElementsAre(16, 12));
}

TEST(RunGaps, KeepTheLongestOfTooMany) {
  RunSummary run;
  for (Pulse begin; begin.value < 1000; begin = begin + 10) {
    const PulseRange gap{begin, begin + (begin.value == 20 ? 9 : 1)};
    list_gaps(run, {.window = {.pulses = {{begin}}}, .gaps = {{1, {{gap}}}}}, 1);
  }
  EXPECT_EQ(run.gaps.size(), kMaxListedGaps);
  EXPECT_EQ(run.gaps.front().pulses, (PulseRange{{20}, {29}}));
  EXPECT_EQ(run.gaps.back().pulses, (PulseRange{{990}, {991}}));
}

}  // namespace
}  // namespace halvard::gateway
