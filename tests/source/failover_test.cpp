#include <gmock/gmock.h>

#include "formats/source_messages.hpp"
#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

using testing::HasSubstr;

/// The timing system and a detector, each sending one batch a pulse.
class Failover : public testing::TestWithParam<uint64_t> {
 protected:
  explicit Failover(uint32_t ingests = 2) : rig(GetParam(), ingests) {}

  /// Returns the longest time for which either had a batch unacknowledged.
  Duration play(Duration length) {
    Duration longest{};
    for (const Instant end = rig.world.now() + length; rig.world.now() < end; ++pulse) {
      sent.push_back(rig.world.now());
      timing.core->send({.pulses = {{{pulse}}}, .closed = {pulse + 1}});
      left.core->send(tagged_batch(pulse, 1, 10, pulse + 1));
      for (int step = 0; step < 8; ++step) {
        rig.world.run_for(2083us);
        const size_t settled = std::min(timing.outcomes.size(), left.outcomes.size());
        if (settled < sent.size()) longest = std::max(longest, rig.world.now() - sent[settled]);
      }
    }
    return longest;
  }

  void expect_all_saved_once() {
    ASSERT_TRUE(rig.world.run_until([&] { return left.outcomes.size() == pulse; }, 5s));
    rig.world.run_for(1s);
    uint64_t events = 0;
    for (const Seen& seen : rig.stream("left")) events += seen.record.events;
    EXPECT_EQ(events, 10 * pulse);
    for (const Outcome& outcome : left.outcomes) EXPECT_EQ(outcome.fate, Outcome::kSaved);
  }

  uint64_t switches() const { return left.core->switches() + timing.core->switches(); }

  IngestRig rig;
  Life& left = rig.connect("left");
  Life& timing = rig.connect("timing");
  uint64_t pulse = 0;
  std::vector<Instant> sent;
};

class FailoverAmongThree : public Failover {
 protected:
  FailoverAmongThree() : Failover(3) {}
};

TEST_P(Failover, AKilledIngestCostsLittle) {
  play(1s);
  rig.world.kill(rig.serving("timing"));
  EXPECT_LT(play(1s), 50ms);
  EXPECT_GT(switches(), 0);
  expect_all_saved_once();
}

TEST_P(Failover, AnIngestThatSavesNothingIsLeftWhateverItSaysOfItsTries) {
  play(1s);
  int tries = 0;
  rig.world.tamper(rig.serving("left"), [&tries](Message& message) {
    if (message.type != source::Ack::kType && message.type != source::Pong::kType) return;
    message = {source::Pong::kType, encode(source::Pong{false, fmt::format("try {}", ++tries)})};
  });
  EXPECT_LT(play(8s), 3s);
  EXPECT_GT(tries, 100);
  expect_all_saved_once();
}

TEST_P(Failover, AnIdleSourceLeavesASilentlyDeadIngestAsSoonAsItSends) {
  play(1s);
  rig.world.kill(rig.serving("left"), true);
  rig.world.run_for(2s);
  EXPECT_LT(play(1s), 300ms);
  EXPECT_GT(left.core->switches(), 0);
  expect_all_saved_once();
}

TEST_P(Failover, AnIngestPausedEveryFiveSecondsCostsLittleAndStealsNothing) {
  play(1s);
  for (int round = 0; round < 4; ++round) {
    const Address victim = rig.serving(round % 2 == 0 ? "timing" : "left");
    rig.world.set_paused(victim, true);
    EXPECT_LT(play(2s), 100ms);
    const double takeovers = rig.metric("timing", "source_takeovers_total");
    rig.world.set_paused(victim, false);
    EXPECT_LT(play(3s), 20ms);
    EXPECT_EQ(rig.metric("timing", "source_takeovers_total"), takeovers);
  }
  EXPECT_GE(switches(), 4);
  expect_all_saved_once();
}

TEST_P(Failover, AnIngestThatWakesToAnOldOpenIgnoresIt) {
  play(500ms);
  const Address first = rig.serving("left");
  const Address second = rig.ingests[first == rig.ingests[0] ? 1 : 0];
  rig.world.set_paused(first, true);
  rig.world.set_paused(second, true);
  play(500ms);
  rig.world.set_paused(first, false);
  play(3s);
  rig.world.set_paused(second, false);
  play(1s);
  EXPECT_EQ(rig.world.find<Role>(second)->report().parts[1].metrics["source_takeovers_total"], 0);
  expect_all_saved_once();
}

TEST_P(Failover, AnIngestCutOffFromTheLogIsLeft) {
  play(1s);
  for (const Address& log : rig.logs.roster().logs) rig.world.cut(rig.serving("left"), log);
  EXPECT_LT(play(1s), 150ms);
  expect_all_saved_once();
}

TEST_P(Failover, NoSourceLeavesForAStandbyThatCannotTakeOver) {
  play(1s);
  const Address serving = rig.serving("left");
  const uint64_t before = switches();
  rig.world.set_etcd_up(false);
  rig.world.set_paused(serving, true);
  play(200ms);
  rig.world.set_paused(serving, false);
  EXPECT_LT(play(1s), 250ms);
  EXPECT_EQ(switches(), before);
  rig.world.set_etcd_up(true);
  expect_all_saved_once();
}

TEST_P(Failover, ASourceThatLeavesJustAsEtcdStopsGoesBack) {
  play(1s);
  const Address serving = rig.serving("left");
  const uint64_t before = left.core->switches();
  rig.world.set_paused(serving, true);
  sent.push_back(rig.world.now());
  left.core->send(tagged_batch(pulse, 1, 10, pulse + 1));
  while (left.core->switches() == before) {
    ASSERT_LT(rig.world.now() - sent.back(), 1s);
    rig.world.run_for(10us);
  }
  rig.world.set_etcd_up(false);
  timing.core->send({.pulses = {{{pulse}}}, .closed = {pulse + 1}});
  ++pulse;
  play(200ms);
  ASSERT_LT(left.outcomes.size(), pulse - 10);
  rig.world.set_paused(serving, false);
  EXPECT_LT(play(5s), 500ms);
  expect_all_saved_once();
}

TEST_P(Failover, ASourceThatTurnsToAStaleWriterWithoutEtcdGoesBack) {
  play(1s);
  for (const bool has_etcd : {true, false}) {
    const Address serving = rig.serving("left");
    const uint64_t before = left.core->switches();
    rig.world.set_etcd_up(has_etcd);
    rig.world.cut("left-0", serving);
    play(300ms);
    rig.world.mend("left-0", serving);
    EXPECT_LT(play(5s), 1s);
    EXPECT_TRUE(!has_etcd || left.core->switches() > before);
  }
  expect_all_saved_once();
}

TEST_P(Failover, ASteadilySlowIngestIsLeftWithinSeconds) {
  play(1s);
  const Address slow = rig.serving("left");
  rig.world.set_slow(slow, 20ms);
  play(5s);
  EXPECT_NE(rig.serving("left"), slow);
  const uint64_t before = switches();
  EXPECT_LT(play(20s), 20ms);
  EXPECT_EQ(switches(), before);
  expect_all_saved_once();
}

TEST_P(Failover, ASilentIngestCostsLittleAlsoRightAfterAnother) {
  play(1s);
  const Address first = rig.serving("left");
  rig.world.set_paused(first, true);
  EXPECT_LT(play(500ms), 65ms);
  rig.world.set_paused(first, false);
  play(200ms);
  rig.world.kill(rig.serving("left"), true);
  EXPECT_LT(play(1s), 100ms);
  expect_all_saved_once();
}

TEST_P(Failover, NeitherSlowDisksNorAPauseOfEverythingCauseASwitch) {
  play(1s);
  for (const Address& log : rig.logs.roster().logs) rig.world.set_paused(log, true);
  for (const Address& ingest : rig.ingests) rig.world.set_paused(ingest, true);
  play(700ms);
  rig.world.heal();
  play(1s);
  for (size_t node = 0; node < 3; ++node) rig.logs.disk(node).slowness = 600ms;
  EXPECT_GT(play(10s), 300ms);
  EXPECT_EQ(switches(), 0);
  expect_all_saved_once();
}

TEST_P(Failover, ASlowNetworkCausesNoLastingSwitching) {
  rig.world.set_latency(40ms, 60ms);
  play(15s);
  const uint64_t before = switches();
  EXPECT_LT(play(15s), 500ms);
  EXPECT_EQ(switches(), before);
  expect_all_saved_once();
}

TEST_P(Failover, ASourceOnASlowMachineStaysWithItsIngest) {
  play(1s);
  for (const Duration slowness : {20ms, 60ms, 150ms}) {
    rig.world.set_slow("left-0", slowness);
    play(8s);
    EXPECT_EQ(switches(), 0) << slowness.count();
  }
  rig.world.set_slow("left-0", {});
  expect_all_saved_once();
}

TEST_P(Failover, ASourceThatKeepsStallingStaysWithItsIngest) {
  play(1s);
  for (int stall = 0; stall < 200; ++stall) {
    const Duration length = 1ms * (1 + rig.world.random()() % 120);
    rig.world.after(1ms * (rig.world.random()() % 16), [this, length] {
      rig.world.set_paused("left-0", true);
      rig.world.after(length, [this] { rig.world.set_paused("left-0", false); });
    });
    play(length + 17ms);
  }
  EXPECT_EQ(switches(), 0);
  expect_all_saved_once();
}

TEST_P(Failover, ASourceOnASlowMachineStillLeavesAPausedIngest) {
  rig.world.set_slow("left-0", 20ms);
  play(3s);
  rig.world.set_paused(rig.serving("left"), true);
  EXPECT_LT(play(2s), 500ms);
  expect_all_saved_once();
}

TEST_P(Failover, ASlowStandbyIsNotPricedAsIfItsSyncsWereSlowToo) {
  play(1s);
  const Address serving = rig.serving("left");
  rig.world.set_slow(rig.ingests[serving == rig.ingests[0] ? 1 : 0], 40ms);
  play(3s);
  rig.world.set_paused(serving, true);
  EXPECT_LT(play(3s), 1s);
  expect_all_saved_once();
}

TEST_P(FailoverAmongThree, APausedIngestBesideASlowOneCostsLittle) {
  for (size_t step = 1; step <= 2; ++step) {
    play(1s);
    const Address serving = rig.serving("left");
    const auto place = std::ranges::find(rig.ingests, serving) - rig.ingests.begin();
    rig.world.set_slow(rig.ingests[(place + step) % 3], 40ms);
    play(3s);
    rig.world.set_paused(serving, true);
    EXPECT_LT(play(2s), 100ms);
    rig.world.heal();
    play(3s);
  }
  expect_all_saved_once();
}

TEST_P(Failover, AShortStallIsWaitedOutWhereSavingIsSlow) {
  rig.world.set_latency(4ms, 5ms);
  play(3s);
  const uint64_t before = switches();
  const Address home = rig.serving("left");
  rig.world.set_paused(home, true);
  play(130ms);
  rig.world.set_paused(home, false);
  play(3s);
  EXPECT_EQ(switches(), before);
  rig.world.set_paused(home, true);
  EXPECT_LT(play(2s), 450ms);
  EXPECT_GT(switches(), before);
  expect_all_saved_once();
}

TEST_P(Failover, ALostQuorumIsWaitedOutWithFewSwitches) {
  play(1s);
  rig.world.kill(rig.logs.address(0));
  rig.world.kill(rig.logs.address(1));
  rig.world.run_for(50ms);
  const size_t acknowledged = left.outcomes.size();
  play(30s);
  EXPECT_EQ(left.outcomes.size(), acknowledged);
  EXPECT_THAT(left.core->trouble(), HasSubstr("log"));
  EXPECT_LT(left.core->switches(), 20);
  rig.world.heal();
  expect_all_saved_once();
}

TEST_P(Failover, FullDisksHoldEventsBackButNotTiming) {
  play(1s);
  for (size_t node = 0; node < 3; ++node) rig.logs.disk(node).space = store::Space::kReserve;
  play(1s);
  const size_t acknowledged = left.outcomes.size();
  play(10s);
  EXPECT_EQ(left.outcomes.size(), acknowledged);
  EXPECT_EQ(timing.outcomes.size(), pulse);
  EXPECT_THAT(left.core->trouble(), HasSubstr("full"));
  EXPECT_EQ(switches(), 0);
  for (size_t node = 0; node < 3; ++node) rig.logs.disk(node).space = store::Space::kPlenty;
  expect_all_saved_once();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Failover, testing::Range<uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, FailoverAmongThree, testing::Range<uint64_t>(1, 5));

void pause_a_sensors_ingest_at_each_moment(bool pulses_have_ended) {
  for (Duration phase{}; phase < 100ms; phase += 2ms) {
    IngestRig rig(1);
    if (pulses_have_ended) rig.play_ended_pulses();
    Life& timing = rig.connect("timing", {.ingests = {rig.ingests[0]}});
    rig.connect("sensors", {.ingests = rig.ingests});
    ASSERT_EQ(rig.serving("sensors"), rig.ingests[1]);
    rig.play(timing, 6, 24);
    rig.world.after(phase, [&] { rig.world.set_paused(rig.ingests[1], true); });
    rig.play(timing, 24, 48);
    // The last pulse ends only now, and one round trip then closes its window.
    if (!pulses_have_ended) rig.world.run_for(5ms);
    EXPECT_GE(rig.stream("sensors").back().record.closed, Pulse{48}) << phase.count();
  }
}

TEST(SilentSensor, LeavesAnIngestThatPausesAtAnyMomentOfAWindow) {
  pause_a_sensors_ingest_at_each_moment(/*pulses_have_ended=*/true);
}

TEST(SilentSensor, LeavesAPausedIngestThoughPulsesAreGivenAsTheyBegin) {
  pause_a_sensors_ingest_at_each_moment(/*pulses_have_ended=*/false);
}

TEST(Buffer, PushesBackAndReportsWhatIsGivenUp) {
  IngestRig rig(1);
  Life& left = rig.connect("left", {.buffer_bytes = 10'000});
  rig.world.cut("left-0", "*");
  left.core->send(tagged_batch(1, 1, 300));
  rig.world.run_for(1s);
  size_t sent = 1;
  for (; left.core->has_room(); ++sent) left.core->send(tagged_batch(1, 1, 300));
  EXPECT_LT(sent, 50);
  left.core->abandon("no time left");
  ASSERT_EQ(left.outcomes.size(), sent);
  EXPECT_EQ(left.outcomes.front().fate, Outcome::kInDoubt);
  EXPECT_EQ(left.outcomes.back().fate, Outcome::kRefused);
  EXPECT_EQ(left.outcomes.back().events, 300);
  EXPECT_EQ(left.outcomes.back().reason, "no time left");
}

}  // namespace
}  // namespace halvard::sim
