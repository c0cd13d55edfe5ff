#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <msgpack/adaptor/cpp11/tuple.hpp>

#include "compute/events/blocks.hpp"
#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"
#include "source/memory_spool.hpp"

namespace halvard::sim {
namespace {

using namespace source;
using testing::HasSubstr;
using testing::IsEmpty;

/// Each pulse has three packets, of which the last comes after the next pulse's first.
class Spooling : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kEvents = 40;

  void start() {
    outcomes.clear();
    sent = 0;
    if (std::exchange(started, true)) return rig.world.restart("readout");
    rig.world.add("readout", [this](Env& env) -> std::shared_ptr<void> {
      return std::shared_ptr(make_spooled_core(
          env, std::make_shared<MemorySpool>(files), {limit},
          {.name = "left", .ingests = rig.ingests, .buffer_bytes = 16 << 10},
          {.on_outcome = [this](const Outcome& outcome) { note(outcome); },
           .on_failed = [this](const std::string& reason) { failure = reason; }}));
    });
    rig.world.run_for(1us);
  }

  void note(const Outcome& outcome) {
    if (outcome.number == 0) return;
    outcomes.push_back(outcome);
    EXPECT_EQ(outcome.number, outcomes.size());
  }

  SpooledCore* core() { return rig.world.find<SpooledCore>("readout"); }

  void set_away(bool away) {
    for (const Address& ingest : rig.ingests) {
      if (away) rig.world.cut("readout", ingest);
      if (!away) rig.world.mend("readout", ingest);
    }
  }

  /// The electronics go on whether or not the program is alive.
  void play(uint64_t packets) {
    for (const uint64_t end = tag + packets; tag < end; ++tag) {
      const uint64_t now = tag / 3 + 1;
      const bool straggler = tag % 3 == 1;
      const uint64_t pulse = straggler ? now - 1 : now;
      pulse_of[tag] = pulse;
      if (core() != nullptr)
        sent = core()->send(tagged_batch(pulse, tag, kEvents, straggler ? now : 0));
      rig.world.run_for(5ms);
    }
  }

  void settle() {
    EXPECT_TRUE(rig.world.run_until([&] { return outcomes.size() == sent; }, 60s)) << failure;
  }

  void close() {
    core()->abandon("closed");
    rig.world.kill("readout");
  }

  void write_as_the_last_release() {
    const auto identity =
        std::tuple(files.identity.id, std::string("left"), 1, std::optional<uint64_t>(0));
    files.identity = decode<SpoolIdentity>(encode(identity)).value();
    for (; tag < 9; ++tag) {
      pulse_of[tag] = tag / 3;
      const Batch batch = tagged_batch(tag / 3, tag, kEvents, (tag + 1) / 3);
      const auto fields = std::tuple(batch.pulse, batch.blocks, batch.checksum, batch.readings,
                                     batch.pulses, batch.closed);
      const auto record = std::tuple(SpoolPlace{1, tag + 1}, 0, true, fields);
      files.segments[0] += Bytes::join(spool_frame(encode(record), files.identity.id)).text();
    }
  }

  /// A life that never joins fills the spool, on a machine whose clock is right.
  void spool_around_a_restart(bool is_older) {
    const auto restart = [&] {
      EXPECT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
      rig.world.run_for(1s);
    };
    rig.world.place("readout", machine);
    start();
    set_away(true);
    if (!is_older) restart();
    play(60);
    close();
    if (is_older) restart();
  }

  /// The simulated clock cannot be set, so the spool's times move instead.
  void boot_with_a_clock_behind_by(Duration error) {
    for (auto& [number, text] : files.segments) {
      auto records = read_spool_records(Bytes::copy_of(text), files.identity.id);
      text.clear();
      for (SpoolRecord& record : records) {
        record.taken_ns += error.count();
        text += Bytes::join(spool_frame(encode(record), files.identity.id)).text();
      }
    }
    files.identity.clock_offset_ns.reset();
    start();
    close();
  }

  void boot_with_a_slow_clock_and_put_it_right() {
    boot_with_a_clock_behind_by(0s);
    files.identity.clock_offset_ns =
        files.identity.clock_offset_ns.value() - Duration(3600s).count();
  }

  size_t events_saved_by_the_next_life() {
    set_away(false);
    start();
    rig.world.run_for(10s);
    size_t events = 0;
    for (const Seen& seen : rig.stream("left")) events += seen.record.events;
    return events;
  }

  /// Requires each packet to be saved once or its pulse declared lost, and returns those pulses.
  PulseRanges finish() {
    sent = core()->send({.closed = {tag / 3 + 2}});
    settle();
    rig.world.run_for(1s);
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    for (const Seen& seen : rig.stream("left")) {
      EXPECT_TRUE(events::unpack(seen.body.span(), pixels, tofs_ns));
      gaps.add(seen.record.gaps);
    }
    for (const uint32_t packet : pixels) ++saved[packet];
    for (const auto& [packet, pulse] : pulse_of) {
      if (saved.contains(packet)) {
        EXPECT_EQ(saved[packet], kEvents) << packet;
      } else {
        EXPECT_TRUE(contains(gaps.not_live, {pulse})) << packet << " of " << pulse;
      }
    }
    EXPECT_THAT(files.segments, IsEmpty());
    EXPECT_LE(files.most_bytes, limit);
    return gaps.not_live;
  }

  SpoolFiles files;
  Host machine;
  IngestRig rig{GetParam()};
  uint64_t limit = 1 << 20;
  bool started = false;
  uint32_t tag = 0;
  uint64_t sent = 0;
  std::vector<Outcome> outcomes;
  std::string failure;
  std::map<uint32_t, uint64_t> pulse_of;
  std::map<uint32_t, uint64_t> saved;
  Gaps gaps;
};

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

TEST_P(Spooling, ARestartOfTimingRefusesWhatWasOnItsWayAndKeepsWhatWasWritten) {
  for (const bool written : {false, true}) {
    start();
    play(30);
    rig.world.run_for(2s);
    ASSERT_EQ(std::exchange(failure, ""), "");
    // It waits for timing, which is restarted instead.
    const Batch ahead = tagged_batch(5000, 1, kEvents, 5001);
    if (written) sent = core()->send(ahead);
    if (written) rig.world.run_for(200ms);
    rig.world.set_paused("readout", true);
    ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
    rig.world.run_for(1s);
    rig.world.set_paused("readout", false);
    sent = core()->send(ahead);
    settle();
    EXPECT_EQ(outcomes.back().fate, written ? Outcome::kSpooled : Outcome::kRefused);
    EXPECT_THAT(std::exchange(failure, ""), HasSubstr("timing was restarted"));
    rig.world.kill("readout");
  }
  start();
  rig.world.run_for(2s);
  EXPECT_THAT(failure, HasSubstr("move the spool away"));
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

TEST_P(Spooling, ASpoolFromBeforeARestartOfTimingIsRefusedAndKept) {
  rig.play(rig.connect("timing"), 0, 6);
  start();
  play(60);
  set_away(true);
  play(60);
  rig.world.kill("readout");
  set_away(false);
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  const auto segments = files.segments;
  start();
  play(3);
  ASSERT_TRUE(rig.world.run_until([&] { return !failure.empty(); }, 10s));
  EXPECT_THAT(failure, HasSubstr("timing was restarted"));
  EXPECT_EQ(files.segments, segments);
  for (const Seen& seen : rig.stream("left")) {
    EXPECT_TRUE(seen.record.events == 0 || era_of(seen.record.pulse) == 0);
  }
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

TEST_P(Spooling, ASpoolThatHasNeverJoinedStaysOutOfTheNextEra) {
  start();
  set_away(true);
  play(60);
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  // Both the life that met the restart and the next are refused.
  for (int life = 0; life < 2; ++life) {
    set_away(false);
    ASSERT_TRUE(rig.world.run_until([&] { return !failure.empty(); }, 10s));
    EXPECT_THAT(std::exchange(failure, ""), HasSubstr("timing was restarted"));
    rig.world.kill("readout");
    start();
  }
  EXPECT_GT(files.bytes(), 0);
  for (const Seen& seen : rig.stream("left")) EXPECT_EQ(seen.record.events, 0);
}

TEST_P(Spooling, AnOldSpoolStaysOutOfTheNextEraAfterABootWithASlowClock) {
  spool_around_a_restart(/*is_older=*/true);
  boot_with_a_clock_behind_by(60s);
  // The clock soon passes the spool's times, which proves nothing.
  rig.world.run_for(120s);
  EXPECT_EQ(events_saved_by_the_next_life(), 0);
  EXPECT_THAT(failure, HasSubstr("clock has gone back"));
  EXPECT_GT(files.bytes(), 0);
}

TEST_P(Spooling, AnOldSpoolStaysOutOfTheNextEraOnceASlowClockIsPutRight) {
  spool_around_a_restart(/*is_older=*/true);
  boot_with_a_slow_clock_and_put_it_right();
  EXPECT_EQ(events_saved_by_the_next_life(), 0);
  EXPECT_THAT(failure, HasSubstr("timing was restarted since"));
}

TEST_P(Spooling, ANewSpoolIsSentOnceASlowClockIsPutRight) {
  spool_around_a_restart(/*is_older=*/false);
  boot_with_a_slow_clock_and_put_it_right();
  EXPECT_EQ(events_saved_by_the_next_life(), 60 * kEvents);
}

TEST_P(Spooling, ANewSpoolIsSentAfterABootWithARightClock) {
  spool_around_a_restart(/*is_older=*/false);
  boot_with_a_clock_behind_by(0s);
  EXPECT_EQ(events_saved_by_the_next_life(), 60 * kEvents);
}

TEST_P(Spooling, OpenBugAnOldSpoolStaysOutOfTheNextEraThoughTheClockLostLessThanItsTimeOff) {
  spool_around_a_restart(/*is_older=*/true);
  rig.world.run_for(120s);
  boot_with_a_clock_behind_by(60s);
  const size_t events = events_saved_by_the_next_life();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events, 0), "events");
}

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

TEST_P(Spooling, ALifeThatNeverJoinedLeavesNoOldIdsToTheNextEra) {
  start();
  play(60);
  settle();
  close();
  start();
  set_away(true);
  play(60);
  close();
  set_away(false);
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  // The new IDs have passed the spool's first.
  rig.play(rig.connect("timing"), 0, 90);
  start();
  rig.world.run_for(5s);
  EXPECT_THAT(failure, HasSubstr("timing was restarted"));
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

TEST_P(Spooling, ASpoolOfTheLastReleaseIsSentWhole) {
  write_as_the_last_release();
  start();
  EXPECT_EQ(finish().front().begin, Pulse{3});
  EXPECT_EQ(saved.size(), 9);
}

TEST_P(Spooling, ASpoolOfTheLastReleaseStaysOutOfTheNextEra) {
  write_as_the_last_release();
  ASSERT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
  start();
  ASSERT_TRUE(rig.world.run_until([&] { return !failure.empty(); }, 10s));
  EXPECT_THAT(failure, HasSubstr("timing was restarted"));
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
