// Pulse IDs that begin again, leap, or run ahead of timing.

#include <gmock/gmock.h>

#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Kind = Command::Kind;

class PulseIds : public testing::Test {
 protected:
  PulseIds() {
    rig.play(timing, 1000, 1006);
    rig.send(left, {.closed = {1000}});
  }

  void restart() {
    ASSERT_EQ(rig.command({.kind = Kind::kRestartTiming}).error, "");
    rig.world.run_for(200ms);
  }

  std::vector<std::string> problems(const std::string& source) {
    return rig.world.find<Role>(rig.serving(source))->report().problems;
  }

  IngestRig rig{3};
  Life& left = rig.connect("left");
  Life& timing = rig.connect("timing");
};

TEST_F(PulseIds, MayBeginAgainLowerAfterARestartThatEndsEveryLife) {
  EXPECT_EQ(rig.send(timing, {.pulses = {{{6}}}, .closed = {7}}).fate, Outcome::kRefused);
  EXPECT_THAT(problems("timing"), Contains(HasSubstr("halvard timing restart")));
  restart();
  EXPECT_THAT(timing.failure.value_or(""), HasSubstr("restarted"));
  EXPECT_THAT(left.failure.value_or(""), HasSubstr("restarted"));

  Life& bank = rig.connect("left");
  EXPECT_EQ(bank.standing->closed, Pulse{});
  rig.play(rig.connect("timing"), 6, 18);
  EXPECT_EQ(rig.send(bank, tagged_batch(7, 1, 1, 12)).fate, Outcome::kSaved);
  EXPECT_EQ(rig.stream("left").back().record.pulse, in_era(1, {7}));
  Pulse next;
  for (const Window& window : rig.windows())
    EXPECT_EQ(std::exchange(next, window.end), window.begin);
  EXPECT_EQ(rig.windows().back().begin, in_era(1, {12}));
  EXPECT_EQ(rig.command({.kind = Kind::kStartRun, .at = Pulse{30}}).at, Pulse{30});
}

TEST_F(PulseIds, ComeBackFromAWrongJumpToTheLastOnes) {
  const Pulse last = kPulseLimit - 1;
  ASSERT_EQ(rig.send(timing, {.pulses = {{last - 1}, {last}}, .closed = last, .jump = true}).fate,
            Outcome::kSaved);
  restart();
  rig.play(rig.connect("timing"), 1008, 1014);
  EXPECT_EQ(rig.windows().back().begin, in_era(1, {1008}));
}

TEST_F(PulseIds, OfAnAbsentSourceFollowSeveralRestarts) {
  rig.send(left, {.sign_off = true});
  restart();
  restart();
  EXPECT_EQ(rig.send(rig.connect("left"), tagged_batch(7, 1, 1, 12)).fate, Outcome::kSaved);
  EXPECT_EQ(rig.stream("left").back().record.closed, in_era(2, {12}));
}

TEST_F(PulseIds, LeaveNothingPlannedForAnEraThatHasEnded) {
  rig.command({.kind = Kind::kStartRun});
  rig.play(timing, 1006, 1010);
  rig.command({.kind = Kind::kStopRun, .at = Pulse{2000}});
  rig.command({.kind = Kind::kStartRun, .at = Pulse{3000}});
  rig.command({.kind = Kind::kSetVetoMask, .at = Pulse{4000}, .veto_mask = 2});
  restart();
  const Offset runs_end = rig.stream("timing").back().record.ordered.value().runs_end;
  const Record& record = rig.stream("timing").at(runs_end.value - 1).record;
  ASSERT_EQ(record.runs.size(), 2);
  EXPECT_EQ(record.runs[0].end, Pulse{1010});
  EXPECT_EQ(record.runs[1].end, record.runs[1].begin);
  EXPECT_EQ(record.settings.value().veto_mask, 2);
  EXPECT_TRUE(record.ordered.value().planned.empty());
}

TEST_F(PulseIds, ThatBeginAgainWaitForNoSourceThatIsAway) {
  left.core.reset();
  rig.world.run_for(1s);
  restart();
  rig.play(rig.connect("timing"), 6, 126);
  const Record& last = rig.stream("left").back().record;
  EXPECT_EQ(last.closed, in_era(1, {}));
  EXPECT_EQ(last.signed_off, rig.windows().back().joins.at(*rig.instrument.find_source("left")));
}

TEST_F(PulseIds, ThatAreSkippedBeforeARunAreNoTimeOfIt) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{1060}, .preset = {.seconds = 1}});
  rig.play(timing, 1062, 1128);
  uint64_t periods = 0;
  Pulse end;
  for (const Window& window : rig.windows()) {
    if (window.run == kNoRun) continue;
    for (const PulseInfo& pulse : window.pulses) periods += 1 + pulse.skipped;
    end = window.end;
  }
  EXPECT_EQ(periods, 60);
  EXPECT_EQ(end, Pulse{1120});
}

TEST_F(PulseIds, ThatLeapAheadInStepsOfUnderTenSecondsShutNoBankOut) {
  for (uint64_t pulse = 1540; pulse < 20'000; pulse += 540) {
    left.core->send(tagged_batch(pulse, 1, 1, pulse + 1));
  }
  EXPECT_EQ(rig.send(left, tagged_batch(1010, 1)).fate, Outcome::kSaved);
  EXPECT_THAT(problems("left"), Contains(HasSubstr("wild")));
}

TEST_F(PulseIds, OfACounterThatRunsFastWaitForTimingAndAreReported) {
  for (uint64_t pulse = 1050; pulse < 5000; pulse += 50) {
    left.core->send(tagged_batch(pulse, 1, 1, pulse + 1));
  }
  rig.play(timing, 1006, 1306);
  EXPECT_LE(rig.stream("left").back().record.closed, Pulse{1306 + 600});
  EXPECT_THAT(problems("left"), Contains(HasSubstr("counter runs fast")));
  for (const Outcome& outcome : left.outcomes) EXPECT_EQ(outcome.fate, Outcome::kSaved);
}

class PulseIdsWithoutTiming : public PulseIds, public testing::WithParamInterface<bool> {};

TEST_P(PulseIdsWithoutTiming, OfACounterThatRunsFastKeepToTheClock) {
  if (GetParam()) rig.send(timing, {.sign_off = true});
  rig.world.run_for(4s);
  for (uint64_t pulse = 1050; pulse < 20'000; pulse += 50) {
    left.core->send(tagged_batch(pulse, 1, 1, pulse + 1));
  }
  rig.world.run_for(16s);
  // 20 s have passed, and it may be 10 s ahead.
  const uint64_t closed = rig.stream("left").back().record.closed.value;
  EXPECT_THAT(closed, testing::AllOf(testing::Gt(1006 + 29 * 60), testing::Lt(1006 + 31 * 60)));
  EXPECT_THAT(problems("left"), Contains(HasSubstr("counter runs fast")));
  for (const Outcome& outcome : left.outcomes) EXPECT_EQ(outcome.fate, Outcome::kSaved);
}

INSTANTIATE_TEST_SUITE_P(SilentOrSignedOff, PulseIdsWithoutTiming, testing::Bool());

TEST_F(PulseIds, OfASparseSourceAreSavedWhileTimingIsAwayForLong) {
  for (uint64_t pulse = 1300; pulse < 4000; pulse += 300) {
    rig.world.run_for(5s);
    EXPECT_EQ(rig.send(left, tagged_batch(pulse, 1, 1, pulse + 1)).fate, Outcome::kSaved);
  }
  EXPECT_THAT(problems("left"), Contains(HasSubstr("ahead of timing")));
}

}  // namespace
}  // namespace halvard::sim
