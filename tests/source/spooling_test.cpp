#include "source/spooling.hpp"

namespace halvard::sim {
namespace {

using namespace source;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_P(Spooling, WritesNothingWhileTheClusterKeepsUp) {
  start();
  rig.world.run_for(1s);
  play(300);
  EXPECT_THAT(finish(), IsEmpty());
  EXPECT_EQ(files.writes, 0);
}

TEST_P(Spooling, StartsWhileTheClusterIsAwayAndLosesNothing) {
  start();
  set_away(true);
  play(600);
  EXPECT_GT(files.bytes(), 0);
  EXPECT_LT(core()->memory_bytes(), 16 << 10);
  set_away(false);
  play(300);
  EXPECT_THAT(finish(), IsEmpty());
}

TEST_P(Spooling, ACrashCostsOnlyThePulsesAroundIt) {
  start();
  play(150);
  set_away(true);
  play(300);
  rig.world.kill("readout");
  play(30);
  start();
  play(150);
  set_away(false);
  const PulseRanges lost = finish();
  ASSERT_EQ(lost.size(), 1);
  EXPECT_GE(lost[0].begin.value, 150 - 8);
  EXPECT_LE(lost[0].end.value, 160 + 2);
}

TEST_P(Spooling, WhatDoesNotFitIsDeclaredAndCounted) {
  for (const bool failing : {false, true}) {
    limit = 32 << 10;
    if (!started) start();
    play(30);
    files.failing = failing;
    set_away(true);
    play(600);
    EXPECT_THAT(core()->trouble(), HasSubstr(failing ? "no space left" : "the spool is full"));
    EXPECT_TRUE(core()->has_room());
    set_away(false);
    play(900);
  }
  EXPECT_EQ(finish().size(), 2);
  EXPECT_EQ(gaps.left_out, (tag - saved.size()) * kEvents);
  for (uint32_t packet = 0; packet < tag; ++packet) {
    EXPECT_EQ(outcomes[packet].fate, saved.contains(packet) ? Outcome::kSaved : Outcome::kLost);
  }
}

TEST_P(Spooling, AWildIdAmongWhatDoesNotFitHidesNoneOfIt) {
  limit = 32 << 10;
  start();
  rig.play(rig.connect("timing"), 0, 400);
  play(30);
  set_away(true);
  play(500);
  core()->send(tagged_batch(uint64_t{1} << 30, 0, kEvents));
  play(100);
  set_away(false);
  play(300);
  settle();
  finish();
  EXPECT_EQ(outcomes.at(530).fate, Outcome::kLost);
  EXPECT_EQ(gaps.left_out, (tag + 1 - saved.size()) * kEvents);
}

TEST_P(Spooling, ClosingKeepsEverythingForTheNextLife) {
  start();
  play(30);
  set_away(true);
  play(90);
  core()->abandon("closed");
  ASSERT_EQ(outcomes.size(), 120);
  EXPECT_EQ(outcomes.back().fate, Outcome::kSpooled);
  rig.world.kill("readout");
  set_away(false);
  start();
  finish();
  EXPECT_EQ(saved.size(), 120);
}

TEST_P(Spooling, WhatItKeptWhenAnOperatorClosedItIsSentByTheNextLife) {
  start();
  play(30);
  set_away(true);
  play(30);
  ASSERT_EQ(rig.command({.kind = Command::Kind::kCloseSource, .name = "left"}).error, "");
  set_away(false);
  settle();
  ASSERT_EQ(outcomes.back().fate, Outcome::kSpooled);
  rig.world.kill("readout");
  start();
  finish();
  EXPECT_EQ(saved.size(), 60);
}

TEST_P(Spooling, ASpoolThatWasPassedOverIsRefusedAndKept) {
  start();
  play(60);
  set_away(true);
  play(60);
  rig.world.kill("readout");
  set_away(false);
  rig.send(rig.connect("left"), {.cursor = Bytes::copy_of("another way")});
  const uint64_t bytes = files.bytes();
  start();
  ASSERT_TRUE(rig.world.run_until([&] { return !failure.empty(); }, 10s));
  EXPECT_THAT(failure, HasSubstr("has run without this spool"));
  EXPECT_EQ(files.bytes(), bytes);
  EXPECT_GT(bytes, 0);
}

TEST_P(Spooling, WhatItDroppedIsTalliedThoughItWasClosedMeanwhile) {
  limit = 32 << 10;
  start();
  play(30);
  set_away(true);
  play(600);
  close();
  uint64_t lost = 0;
  for (const Outcome& outcome : outcomes) lost += outcome.fate == Outcome::kLost ? kEvents : 0;
  set_away(false);
  start();
  rig.world.run_for(1s);
  finish();
  EXPECT_GT(lost, 0);
  EXPECT_EQ(gaps.left_out, lost);
}

TEST_P(Spooling, ADiskThatCannotBeReadCostsOnlyItsBacklog) {
  start();
  play(30);
  set_away(true);
  play(300);
  files.unreadable = files.failing = true;
  set_away(false);
  play(2400);
  EXPECT_THAT(finish(), testing::Not(IsEmpty()));
  EXPECT_GT(files.failed_reads, 0);
  EXPECT_TRUE(saved.contains(tag - 1));
}

TEST_P(Spooling, ABatchThatWasRefusedIsNeverSentAgain) {
  start();
  sent = core()->send(tagged_batch(5000, 1, kEvents, 5001));
  core()->send(tagged_batch(0, 2, kEvents));
  rig.world.run_for(200ms);
  rig.world.cut("readout", "*");
  sent = core()->send(tagged_batch(5001, 3, kEvents));
  rig.world.run_for(200ms);
  const auto segments = files.segments;
  rig.world.mend("readout", "*");
  settle();
  ASSERT_EQ(outcomes.back().fate, Outcome::kRefused);
  rig.world.kill("readout");
  files.segments = segments;
  rig.play(rig.connect("timing"), 4990, 5010);
  start();
  rig.world.run_for(5s);
  Gaps all;
  for (const Seen& seen : rig.stream("left")) {
    EXPECT_TRUE(seen.record.events == 0 || seen.record.pulse == Pulse{0});
    all.add(seen.record.gaps);
  }
  EXPECT_EQ(all.left_out, 2 * kEvents);
}

TEST_P(Spooling, ASpoolThatWasEmptyAtARestartIsGoodForTheNewIds) {
  start();
  play(30);
  settle();
  close();
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  rig.play(rig.connect("timing"), 0, 60);
  start();
  set_away(true);
  play(60);
  close();
  set_away(false);
  start();
  rig.world.run_for(5s);
  ASSERT_EQ(failure, "");
  finish();
  EXPECT_EQ(saved.size(), 90);
}

class SpoolingBesideAStandby : public Spooling {
 protected:
  /// Starts the readout again and again, as a service manager does, at whichever ingest.
  void expect_only_the_spool_refused(const std::string& cause) {
    rig.world.kill("readout");
    set_away(false);
    Life& standby = rig.connect("left");
    ASSERT_EQ(rig.send(standby, {.cursor = Bytes::copy_of("another way")}).reason, "");
    for (const Address& unreachable : rig.ingests) {
      rig.world.cut("readout", unreachable);
      start();
      ASSERT_TRUE(rig.world.run_until([&] { return !failure.empty(); }, 20s));
      EXPECT_THAT(std::exchange(failure, ""), HasSubstr(cause));
      ASSERT_EQ(rig.send(standby, {}).reason, "");
      rig.world.kill("readout");
      set_away(false);
    }
  }
};

TEST_P(SpoolingBesideAStandby, ASpoolThatWasPassedOverDoesNotEndIt) {
  start();
  play(60);
  set_away(true);
  play(60);
  expect_only_the_spool_refused("has run without this spool");
}

TEST_P(SpoolingBesideAStandby, ASpoolOfAnEarlierEraDoesNotEndIt) {
  start();
  set_away(true);
  play(60);
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  expect_only_the_spool_refused("timing was restarted");
}

TEST_P(SpoolingBesideAStandby, AGoodSpoolTakesOverFromABusyOne) {
  Life& standby = rig.connect("left");
  standby.core->send({});
  start();
  for (int packet = 0; packet < 60; ++packet) {
    standby.core->send({});
    play(1);
  }
  settle();
  EXPECT_THAT(standby.failure.value_or(""), HasSubstr("another source has connected"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpoolingBesideAStandby, testing::Range<uint64_t>(0, 3));

TEST_P(Spooling, BatchesFromAfterARestartAreSentThoughTheirLifeBeganBefore) {
  start();
  set_away(true);
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  rig.world.run_for(100ms);
  play(60);
  close();
  set_away(false);
  start();
  finish();
  EXPECT_EQ(saved.size(), 60);
}

TEST_P(Spooling, AnIngestThatHearsLateOfARestartTakesANewerSpool) {
  rig.play(rig.connect("timing"), 0, 30);
  const Address writer = rig.serving("timing");
  const Address other = rig.ingests[rig.ingests[0] == writer ? 1 : 0];
  rig.world.set_paused(other, true);
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  rig.world.run_for(4s);
  rig.world.kill(writer);
  start();
  play(60);
  rig.world.set_paused(other, false);
  finish();
  EXPECT_EQ(saved.size(), 60);
}

TEST_P(Spooling, ASpoolThatWasEmptyWhenItWasPassedOverIsStillGood) {
  start();
  play(30);
  settle();
  close();
  rig.send(rig.connect("left"), {.cursor = Bytes::copy_of("a trial")});
  start();
  set_away(true);
  play(60);
  close();
  set_away(false);
  start();
  finish();
  EXPECT_EQ(saved.size(), 90);
}

TEST_P(Spooling, EventsFromJustBeforeItsJoinAreSavedAsLate) {
  rig.play(rig.connect("timing"), 60, 72);
  start();
  rig.world.run_for(1s);
  sent = core()->send(tagged_batch(65, 1, kEvents, 66));
  settle();
  EXPECT_EQ(outcomes.back().reason, "");
  rig.world.run_for(1s);
  EXPECT_EQ(rig.stream("left").back().record.gaps.late, kEvents);
}

TEST_P(Spooling, ALifeThatOnlyJoinedVouchesForNothing) {
  start();
  core()->send(tagged_batch(0, 1, kEvents, 1));
  sent = core()->send({.sign_off = true});
  settle();
  for (int life = 0; life < 2; ++life) {
    rig.world.kill("readout");
    start();
    rig.world.run_for(1s);
  }
  tag = 3 * 240;
  EXPECT_EQ(finish(), (PulseRanges{{{1}, {242}}}));
}

TEST_P(Spooling, AFirstWatermarkVouchesForNothing) {
  start();
  set_away(true);
  core()->send({.closed = {240}});
  rig.world.run_for(1s);
  set_away(false);
  tag = 3 * 240;
  EXPECT_EQ(finish(), (PulseRanges{{{0}, {240}}}));
}

TEST_P(Spooling, ADamagedPulseIsDeclaredThoughItsWatermarkLags) {
  start();
  for (; tag < 60; ++tag) {
    if (tag == 30) {
      close();
      set_away(true);
      start();
    }
    pulse_of[tag] = tag;
    core()->send(tagged_batch(tag, tag, kEvents));
    core()->send({.closed = {tag}});
    rig.world.run_for(20ms);
  }
  close();
  std::string& text = files.segments.begin()->second;
  const size_t at = text.find(tagged_batch(45, 45, kEvents).blocks.text());
  ASSERT_NE(at, std::string::npos);
  text[at] = static_cast<char>(text[at] ^ 1);
  set_away(false);
  start();
  tag = 3 * 60;
  finish();
  EXPECT_FALSE(saved.contains(45));
}

/// The readout is 20 pulses behind the beam, but for one packet.
class ALaggingReadout : public Spooling {
 protected:
  void SetUp() override {
    // With even seeds, the pulses' times are 37 s ahead of their machine's clock.
    rig.world.set_clocks("timing-0", {.name = 2, .wall_error = GetParam() % 2 == 0 ? -37s : 0s});
    Life& timing = rig.connect("timing");
    start();
    rig.world.run_for(1s);
    declare(timing, 0);
    rig.world.run_for(20 * kPeriod);
    play(30);
    settle();
  }

  void declare(Life& timing, uint64_t pulse) {
    const Duration now = rig.world.now().time_since_epoch() + World::kWallOffset;
    timing.core->send({.pulses = {{{pulse}, now.count()}}, .closed = {pulse + 1}});
    under_way = pulse;
    rig.world.after(kPeriod, [this, &timing, pulse] { declare(timing, pulse + 1); });
  }

  /// Returns the packet's pulse.
  Pulse die_with_a_packet_from_far_ahead() {
    set_away(true);
    core()->send(tagged_batch(under_way, 1000, kEvents));
    rig.world.kill("readout", true);
    for (const Address& ingest : rig.ingests) rig.world.reset_links(ingest);
    return {under_way};
  }

  void expect_only_lost_through(Pulse far) {
    const PulseRanges lost = finish();
    EXPECT_FALSE(saved.contains(1000));
    ASSERT_FALSE(lost.empty());
    EXPECT_TRUE(lost.back().contains(far));
    EXPECT_LE(lost.back().end, far + 4);
  }

  static constexpr Duration kPeriod = 16667us;
  uint64_t under_way = 0;
};

TEST_P(ALaggingReadout, DeclaresAKilledLifesOnePacketFromFarAhead) {
  const Pulse far = die_with_a_packet_from_far_ahead();
  ASSERT_GE(far.value, tag / 3 + 18);
  set_away(false);
  start();
  play(90);
  expect_only_lost_through(far);
}

TEST_P(ALaggingReadout, LosesNoMoreThoughItsNextLifeStaysCutOffForLong) {
  const Pulse far = die_with_a_packet_from_far_ahead();
  start();
  play(90);
  // Ingest then has that time's dates only in the log.
  rig.world.run_for(75s);
  set_away(false);
  expect_only_lost_through(far);
}

TEST_P(ALaggingReadout, DeclaresThatPacketWhileTimingIsCutOff) {
  rig.world.run_for(1s);
  rig.world.cut("timing-0", "*");
  rig.world.run_for(500ms);
  const Pulse far = die_with_a_packet_from_far_ahead();
  set_away(false);
  start();
  play(90);
  settle();
  rig.world.mend("timing-0", "*");
  play(300);
  expect_only_lost_through(far);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ALaggingReadout, testing::Values(1, 2));

TEST_P(Spooling, ASpoolOfTheLastReleaseIsSentWhole) {
  write_as_the_last_release();
  start();
  EXPECT_EQ(finish().front().begin, Pulse{3});
  EXPECT_EQ(saved.size(), 9);
}

TEST_P(Spooling, EachPacketIsSavedOnceOrDeclaredThroughCrashesOutagesAndTornFiles) {
  limit = 96 << 10;
  start();
  play(30);
  for (int round = 0; round < 30; ++round) {
    set_away(rig.world.below(2) == 0);
    play(rig.world.below(150));
    if (round % 3 == 0) continue;
    rig.world.kill("readout");
    if (!files.segments.empty() && rig.world.below(2) == 0) {
      std::string& last = files.segments.rbegin()->second;
      last.resize(rig.world.below(last.size() + 1));
    }
    play(rig.world.below(6));
    start();
  }
  set_away(false);
  play(600);
  EXPECT_THAT(finish(), testing::Not(IsEmpty()));
  EXPECT_GT(saved.size(), tag / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Spooling, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace halvard::sim
