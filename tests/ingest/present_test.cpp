// Orders beside a timing source that declares its pulses late.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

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
    const auto answer_soon = [this, answer](uint64_t question) {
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

TEST_F(LateTiming, AQueuedRunDoesNotBeginBeforeItsOrder) {
  present = 20;
  rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}});
  present = 30;
  rig.command({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}, .queues = true});
  rig.play(*timing, 10, 50);
  EXPECT_THAT(counted_in(2), testing::ElementsAre(30, 31, 32));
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

}  // namespace
}  // namespace halvard::sim
