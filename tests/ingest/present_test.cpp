// Orders beside a timing source that declares its pulses late.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <msgpack/adaptor/cpp11/tuple.hpp>

#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

Bytes cursor_of_an_earlier_releases_bridge() {
  const std::vector places{std::tuple(std::pair(std::string("events"), 0), 7)};
  return encode(std::tuple(3, 12345, std::tuple(places, std::tuple(10)), 0));
}

class LateTiming : public testing::Test {
 protected:
  using Kind = Command::Kind;

  LateTiming() {
    connect();
    rig.play(*timing, 1, 10);
  }

  void connect() {
    const auto answer = [this](uint64_t question) {
      ++questions;
      if (present) timing->core->send({.present = Present{question, Pulse{*present}}});
    };
    // The first question may come before the life is known here.
    const auto answer_soon = [this, answer](uint64_t question, bool ends_run) {
      were_for_stops.push_back(ends_run);
      answers.push_back(env.after(500ms, [=] { answer(question); }));
    };
    timing = &rig.connect("timing", {.follow_timing = false, .on_asked_present = answer_soon});
  }

  std::vector<uint64_t> counted_in(RunId run) const {
    std::vector<uint64_t> pulses;
    for (const Window& window : rig.windows()) {
      for (const PulseInfo& info : window.pulses) {
        if (window.run == run && !info.vetoed) pulses.push_back(info.pulse.value);
      }
    }
    return pulses;
  }

  IngestRig rig{1};
  Env& env = rig.world.add_client("clock");
  Life* timing = nullptr;
  std::optional<uint64_t> present;
  std::vector<Pending> answers;
  int questions = 0;
  std::vector<bool> were_for_stops;
};

TEST_F(LateTiming, EachOrderOfARunTakesEffectAtItsOwnPresent) {
  present = 20;
  for (const Kind kind : {Kind::kStartRun, Kind::kPauseRun, Kind::kResumeRun, Kind::kStopRun}) {
    EXPECT_EQ(rig.command({.kind = kind}).at, Pulse{*present});
    *present += 2;
  }
  rig.play(*timing, 10, 40);
  EXPECT_THAT(counted_in(1), testing::ElementsAre(20, 21, 24, 25));
  EXPECT_EQ(questions, 4) << "though each order came by both ingests";
  EXPECT_THAT(were_for_stops, testing::ElementsAre(false, false, false, true));
}

TEST_F(LateTiming, SettingsChangeAtThePresentInARunAndAtOnceOutsideOne) {
  EXPECT_EQ(rig.command({.kind = Kind::kSetVetoMask, .veto_mask = 1}).at, Pulse{10});
  present = 20;
  rig.command({.kind = Kind::kStartRun});
  present = 30;
  EXPECT_EQ(rig.command({.kind = Kind::kSetVetoMask, .veto_mask = 2}).at, Pulse{30});
}

TEST_F(LateTiming, EachStopEndsItsOwnRunThoughThePresentStandsStill) {
  present = 20;
  rig.command({.kind = Kind::kStartRun});
  present = 22;
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, 1);
  rig.command({.kind = Kind::kStartRun});
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, 2);
  rig.send(*timing, {.sign_off = true});
  rig.command({.kind = Kind::kStartRun});
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, 3);
}

TEST_F(LateTiming, AStopWaitsForNoPulseOnceTimingHasSignedOff) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{10}});
  rig.play(*timing, 10, 15);
  present = 20;
  rig.command({.kind = Kind::kPauseRun});
  rig.send(*timing, {.sign_off = true});
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).at, Pulse{15});
}

/// Run 1 has been stopped at 20, run 2 is queued, and timing has gone away at 15.
class LateTimingAway : public LateTiming {
 protected:
  LateTimingAway() {
    rig.command({.kind = Kind::kStartRun, .at = Pulse{10}});
    present = 12;
    rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}, .queues = true});
    rig.play(*timing, 10, 15);
    present = 20;
    rig.command({.kind = Kind::kStopRun});
    present.reset();
  }
};

TEST_F(LateTimingAway, ASecondStopEndsTheRunThatWaitsAndNoQueuedOne) {
  rig.send(*timing, {.sign_off = true});
  const CommandReply reply = rig.command({.kind = Kind::kStopRun});
  EXPECT_EQ(reply.run, 1);
  EXPECT_EQ(reply.at, Pulse{15});
  present = 30;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 15, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(20, 21, 22)) << "it has none of run 1's pulses";
}

TEST_F(LateTimingAway, ASecondStopSparesAQueuedRunThoughTimingHasNotSignedOff) {
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, 1);
  rig.play(*timing, 15, 50);
  EXPECT_EQ(counted_in(1).size(), 10);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(20, 21, 22));
}

TEST_F(LateTimingAway, AStopOfAllRunsEndsTheOneThatWaitsToo) {
  rig.send(*timing, {.sign_off = true});
  const CommandReply reply = rig.command({.kind = Kind::kStopRun, .stops_all = true});
  EXPECT_EQ(reply.run, 1);
  EXPECT_EQ(reply.at, Pulse{15});
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun, .run = 2}).error, "run 2 has already stopped");
}

TEST_F(LateTimingAway, AQueuedRunGetsNoneOfTheStoppedRunsPulsesThoughTimingWasClosed) {
  ASSERT_EQ(rig.command({.kind = Kind::kCloseSource, .name = "timing"}).error, "");
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).at, Pulse{15});
  present = 30;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 15, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(20, 21, 22));
}

TEST_F(LateTiming, AQueuedRunGetsNoBacklogFromBeforeAStopThatHadNoAnswer) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{10}});
  present = 12;
  rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}, .queues = true});
  present.reset();
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).at, Pulse{12});
  present = 30;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(30, 31, 32));
}

TEST_F(LateTiming, ASecondStopSparesTheQueueBehindARunWithNoDeclaredPulse) {
  present = 20;
  rig.command({.kind = Kind::kStartRun});
  rig.command({.kind = Kind::kStartRun, .queues = true});
  present = 22;
  rig.command({.kind = Kind::kStopRun});
  rig.send(*timing, {.sign_off = true});
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, 1);
}

TEST_F(LateTiming, CancellingAQueuedRunAsksForNoPulses) {
  present = 20;
  rig.command({.kind = Kind::kStartRun});
  rig.command({.kind = Kind::kStartRun, .queues = true});
  for (const RunId run : {2, 2, 1}) rig.command({.kind = Kind::kStopRun, .run = run});
  EXPECT_THAT(were_for_stops, testing::ElementsAre(false, false, false, false, true));
}

TEST_F(LateTiming, AQueuedRunDoesNotBeginBeforeItsOrder) {
  present = 20;
  rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}});
  present = 30;
  rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}, .queues = true});
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(30, 31, 32));
}

TEST_F(LateTiming, AQueuedRunWhoseTurnHasComeKeepsItsPulsesWhenItIsStopped) {
  present = 20;
  for (int run = 1; run <= 5; ++run) rig.command({.kind = Kind::kStartRun, .queues = true});
  for (const RunId run : {kNoRun, kNoRun, RunId{3}}) {
    *present += 2;
    rig.command({.kind = Kind::kStopRun, .run = run});
    EXPECT_TRUE(were_for_stops.back());
  }
  present = 28;
  rig.command({.kind = Kind::kStopRun, .stops_all = true});
  rig.play(*timing, 10, 50);
  for (RunId run = 1; run <= 4; ++run)
    EXPECT_THAT(counted_in(run), testing::ElementsAre(18 + (2 * run), 19 + (2 * run)));
  EXPECT_THAT(counted_in(5), testing::IsEmpty());
}

TEST_F(LateTiming, NoRunGetsThePulsesOfAQueuedOneThatIsStoppedWithNoAnswer) {
  present = 20;
  for (const double seconds : {0.0, 0.0, 0.05})
    rig.command({.kind = Kind::kStartRun, .preset = {.seconds = seconds}, .queues = true});
  present = 22;
  rig.command({.kind = Kind::kStopRun});
  present.reset();
  rig.command({.kind = Kind::kStopRun, .run = 2});
  present = 30;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(3), testing::ElementsAre(30, 31, 32));
}

/// Run 1 has reached its preset at 23, which is not declared yet, and run 2 has the present.
class LateTimingPastAPreset : public LateTiming {
 protected:
  LateTimingPastAPreset() {
    present = 20;
    for (const double seconds : {0.05, 0.1, 0.05})
      rig.command({.kind = Kind::kStartRun, .preset = {.seconds = seconds}, .queues = true});
    present = 25;
  }

  CommandReply order_as_timing_catches_up(Kind kind) {
    const Pending declaring = env.after(2s, [this] {
      Batch batch{.closed = Pulse{25}};
      for (Pulse pulse{10}; pulse < batch.closed; ++pulse) batch.pulses.push_back({pulse});
      timing->core->send(batch);
    });
    return rig.command({.kind = kind});
  }
};

TEST_F(LateTimingPastAPreset, APauseIsForTheNextRun) {
  EXPECT_EQ(order_as_timing_catches_up(Kind::kPauseRun).run, 2);
  rig.play(*timing, 25, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24));
}

TEST_F(LateTimingPastAPreset, AStopIsForTheNextRun) {
  EXPECT_EQ(order_as_timing_catches_up(Kind::kStopRun).run, 2);
  rig.play(*timing, 25, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24));
  EXPECT_THAT(counted_in(3), testing::ElementsAre(25, 26, 27));
}

TEST_F(LateTimingPastAPreset, APauseInAStallPassesToTheNextRun) {
  rig.command({.kind = Kind::kPauseRun});
  present = 30;
  rig.command({.kind = Kind::kResumeRun});
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24, 30, 31, 32, 33));
}

TEST_F(LateTimingPastAPreset, APauseInAStallEndsWithTheStopOfItsRun) {
  rig.command({.kind = Kind::kPauseRun});
  present = 30;
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun, .run = 1}).run, 1);
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(30, 31, 32, 33, 34, 35));
}

TEST_F(LateTimingPastAPreset, NoRunGetsThePulsesOfOneThatIsCancelledInAStall) {
  rig.command({.kind = Kind::kStopRun, .run = 2});
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(3), testing::ElementsAre(25, 26, 27));
}

TEST_F(LateTimingPastAPreset, ARunThatIsStoppedByNameInAStallKeepsItsPulses) {
  rig.command({.kind = Kind::kStopRun, .run = 2});
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24));
}

TEST_F(LateTimingPastAPreset, AStopInAStallEndsTheRunThatHasThePresent) {
  EXPECT_TRUE(rig.command({.kind = Kind::kStopRun}).may_stop_later_run);
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(1), testing::ElementsAre(20, 21, 22));
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24));
  EXPECT_THAT(counted_in(3), testing::ElementsAre(25, 26, 27));
}

TEST_F(LateTimingPastAPreset, AStopInAStallOutlastsTheBridgeAndARepeatWhileThatIsAway) {
  rig.command({.kind = Kind::kStopRun});
  present.reset();
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, 1);
  present = 40;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24));
}

TEST_F(LateTimingPastAPreset, AStartInAStallFollowsOnlyOnceEveryRunIsStopped) {
  rig.command({.kind = Kind::kStopRun, .run = 3});
  rig.command({.kind = Kind::kStopRun, .run = 2});
  EXPECT_EQ(rig.command({.kind = Kind::kStartRun}).error, "run 1 has not been stopped");
  rig.command({.kind = Kind::kStopRun, .stops_all = true});
  EXPECT_EQ(rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}}).run, 4);
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24));
  EXPECT_THAT(counted_in(4), testing::ElementsAre(25, 26, 27));
}

TEST_F(LateTimingPastAPreset, APauseAndAStopInAStallAreForTheSameRun) {
  rig.command({.kind = Kind::kPauseRun});
  present = 30;
  rig.command({.kind = Kind::kStopRun});
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(23, 24));
  EXPECT_THAT(counted_in(3), testing::ElementsAre(30, 31, 32));
}

TEST_F(LateTiming, APausePassesOnThoughOnlyFramesShowThatItsRunHasEnoughCounts) {
  present = 20;
  for (int run = 1; run <= 2; ++run) rig.command({.kind = Kind::kStartRun, .queues = true});
  present = 25;
  ASSERT_EQ(rig.command({.kind = Kind::kPauseRun}).run, 1);
  rig.command({.kind = Kind::kStopRun, .by = "preset", .run = 1, .follows_frames = true});
  present = 30;
  rig.command({.kind = Kind::kResumeRun});
  present = 32;
  rig.command({.kind = Kind::kStopRun});
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(30, 31));
}

TEST_F(LateTiming, AStartWaitsForTheSuccessorOfAnEarlierReleasesBridge) {
  rig.send(rig.connect("timing"),
           {.cursor = cursor_of_an_earlier_releases_bridge(), .sign_off = true});
  EXPECT_TRUE(rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}}).queued);
  present = 40;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 10, 60);
  EXPECT_THAT(counted_in(1), testing::ElementsAre(40, 41, 42));

  Life& prompt = rig.connect("timing");
  rig.play(prompt, 60, 70);
  rig.send(prompt, {.sign_off = true});
  EXPECT_FALSE(rig.command({.kind = Kind::kStartRun}).queued)
      << "though that cursor is still saved";
}

TEST_F(LateTiming, WithNoAnswerAStartWaitsForOneAndAResumptionIsRefused) {
  EXPECT_TRUE(rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}}).queued);
  EXPECT_THAT(rig.command({.kind = Kind::kResumeRun}).error, testing::HasSubstr("not known"));
  rig.play(*timing, 10, 30);
  present = 40;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 30, 60);
  EXPECT_THAT(counted_in(1), testing::ElementsAre(40, 41, 42));
}

TEST_F(LateTiming, ARunThatWaitsBeginsWithAPromptSuccessor) {
  EXPECT_TRUE(rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}}).queued);
  rig.play(rig.connect("timing"), 10, 30);
  EXPECT_THAT(counted_in(1), testing::ElementsAre(10, 11, 12));
}

TEST_F(LateTiming, AStartWaitsForTheSuccessorOfAnEarlierBridgeThatNeverSignedOff) {
  rig.send(rig.connect("timing"), {.cursor = cursor_of_an_earlier_releases_bridge()});
  ASSERT_EQ(rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}}).error, "");
  present = 40;
  connect();
  rig.world.run_for(1s);
  rig.play(*timing, 10, 60);
  EXPECT_THAT(counted_in(1), testing::ElementsAre(40, 41, 42));
}

TEST_F(LateTiming, AStartWaitsOnlyForTheNextPulseOfAnEarlierBridgeThatStillRuns) {
  Life& earlier = rig.connect("timing");
  rig.send(earlier, {.cursor = cursor_of_an_earlier_releases_bridge()});
  EXPECT_TRUE(rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}}).queued);
  const auto declare = [&](Pulse first, Pulse end) {
    Batch batch{.closed = end, .cursor = cursor_of_an_earlier_releases_bridge()};
    for (Pulse pulse = first; pulse < end; ++pulse) batch.pulses.push_back({pulse});
    earlier.core->send(batch);
  };
  declare(Pulse{10}, Pulse{30});
  rig.world.run_for(1s);
  EXPECT_THAT(counted_in(1), testing::ElementsAre(10, 11, 12));

  const Pending declaring = env.after(500ms, [&] { declare(Pulse{30}, Pulse{31}); });
  const CommandReply reply = rig.command({.kind = Kind::kStartRun});
  EXPECT_FALSE(reply.queued);
  EXPECT_EQ(reply.at, Pulse{31});
  EXPECT_EQ(rig.command({.kind = Kind::kResumeRun}).error, "");
}

}  // namespace
}  // namespace halvard::sim
