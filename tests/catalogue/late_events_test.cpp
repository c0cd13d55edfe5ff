#include "pipeline/frames/late_events.hpp"

#include <gtest/gtest.h>

#include "pipeline/frames/run_gaps.hpp"

namespace halvard {
namespace {

TEST(LateEvents, AreTalliedOnceHoweverOftenTheyAreWritten) {
  RunSummary run{.plan = {.begin = {10}, .end = Pulse{20}}};
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (Pulse begin{100}; begin < Pulse{1100}; begin = begin + 10) {
      const LateEvents late{{}, 1, {begin, begin + 2}, {{{9}, 1}, {{10}, 2}, {{19}, 3}, {{20}, 4}}};
      EXPECT_EQ(late.add_to(run), attempt == 0);
    }
  }
  EXPECT_EQ(run.late_of(1), 500);
  EXPECT_EQ(run.late[1].came_in.size(), 16);
  EXPECT_EQ(run.late[1].came_in.back(), (PulseRange{{250}, {1092}}));
}

TEST(ALateReading, IsDoubtedBetweenGapsThatWereJoined) {
  RunSummary run{.plan = {.begin = {0}, .end = Pulse{1000}}};
  const auto add_gap = [&run](Pulse begin) {
    list_range(run.sensor_gaps["t"], {begin, begin + 10});
  };
  add_gap({0});
  EXPECT_FALSE((LateEvents{.doubts = {{"t", {{{2}, {8}}}}}}.add_to(run)));
  for (Pulse begin{15}; begin < Pulse{900}; begin = begin + 50) add_gap(begin);
  ASSERT_TRUE(contains(run.sensor_gaps["t"], {12}));
  EXPECT_TRUE((LateEvents{.doubts = {{"t", {{{11}, {20}}}}}}.add_to(run)));
  EXPECT_TRUE(contains(run.sensor_doubts["t"], {12}));
}

TEST(ALateReading, IsFoundFromItsRunHoweverManyComeAndHoweverOftenTheyAreWritten) {
  RunSummary run{.plan = {.begin = {10}, .end = Pulse{20}}};
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (Offset at{100}; at < Offset{200}; at = at + 2) {
      EXPECT_EQ((LateEvents{.at = at, .doubts = {{"t", {{{15}, {30}}}}}}.add_to(run)),
                attempt == 0);
      EXPECT_GT(std::prev(run.late_doubts.at("t").told_in.upper_bound(at))->second, at);
    }
  }
  EXPECT_EQ(run.late_doubts.at("t").told_in.size(), 16);
  EXPECT_EQ(run.late_doubts.at("t").pulses, (PulseRanges{{{15}, {20}}}));
}

}  // namespace
}  // namespace halvard
