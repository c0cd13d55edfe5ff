// An order that stands deletes what is counted of its own pulses, until its run has all its events.

#include <gmock/gmock.h>

#include "model/instrument/load.hpp"
#include "pipeline/deletion/rules.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::deletion {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Run 1 has the pulses from 100 to 10,000. Source b has closed only those up to 106.
class StandingTest : public testing::Test {
 protected:
  StandingTest() {
    state.runs[1].plan = {.id = 1, .begin = Pulse{100}, .end = Pulse{10'000}};
    state.open.update({.window = {.begin = Pulse{106}, .end = Pulse{112}}});
  }

  std::vector<PulseRange> due(const archive::Standing& standing) const {
    std::vector<PulseRange> of_a;
    for (const archive::Deletion& one : orders_due(instrument, state, {.standing = standing})) {
      EXPECT_EQ(one.only, "x/a");
      EXPECT_EQ(one.late.has_value(), standing.run != kNoRun);
      of_a.push_back({one.begin, one.end});
    }
    return of_a;
  }

  Instrument instrument = parse_instrument(R"([[instrument]]
    name = "x"
    pulse_hz = 60
    bank = [{ name = "a", width = 8, height = 1, first_id = 1 },
            { name = "b", width = 8, height = 1, first_id = 9 }])");
  FrameState state{.frontier = {{}, {Pulse{15'000}}, {Pulse{106}}}, .published = Pulse{30'000}};
  archive::Standing outside{.pulses = {{Pulse{10'000}, Pulse{20'000}}}, .past = Pulse{20'000}};
  archive::Standing of_run{
      .run = 1, .pulses = {{Pulse{100}, Pulse{10'000}}}, .past = Pulse{20'000}};
};

TEST_F(StandingTest, TakesOnlyWhatIsCountedAndHadPassed) {
  EXPECT_THAT(due(outside), ElementsAre(PulseRange{Pulse{10'000}, Pulse{15'000}}));
  state.frontier[1] = {Pulse{30'000}};
  EXPECT_EQ(due(outside), outside.pulses);
}

TEST_F(StandingTest, LeavesARunWhatARestartOrABackfillNeeds) {
  state.frontier[1] = {Pulse{9'000}};
  const PulseRange spare{Pulse{100}, Pulse{9'000} - archive::replayed_pulses(instrument)};
  EXPECT_THAT(due(of_run), ElementsAre(spare));
  state.backfills.push_back({.run = 1});
  EXPECT_THAT(due(of_run), IsEmpty());
  of_run.abandons_backfills = true;
  EXPECT_THAT(due(of_run), ElementsAre(spare));
}

TEST_F(StandingTest, EndsOnceTheRunHasAllItsEventsAndNotWhileTheFramesAreStillBeingRead) {
  for (const archive::Standing& order : {outside, of_run}) {
    EXPECT_TRUE(still_stands(order, FrameState()));
    EXPECT_TRUE(still_stands(order, state));
  }
  state.open = {};
  for (const archive::Standing& order : {outside, of_run}) {
    EXPECT_FALSE(still_stands(order, state));
    EXPECT_THAT(due(order), IsEmpty());
  }
}

}  // namespace
}  // namespace halvard::deletion
