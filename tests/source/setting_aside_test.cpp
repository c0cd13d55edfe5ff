#include "sdk/source/late_sender.hpp"
#include "source/spooling.hpp"

namespace halvard::sim {
namespace {

using source::AsideRecord;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

class SettingAside : public Spooling {
 protected:
  void restart_timing() {
    EXPECT_EQ(rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
    rig.world.run_for(1s);
  }

  /// A life that never joins fills the spool.
  void spool_around_a_restart(bool is_older) {
    rig.world.place("readout", machine);
    start();
    set_away(true);
    if (!is_older) restart_timing();
    play(60);
    close();
    if (is_older) restart_timing();
  }

  /// The simulated clock cannot be set, so the spool's times move instead.
  void boot_with_a_clock_behind_by(Duration error) {
    for (auto& [number, text] : files.segments) {
      auto records = source::read_spool_records(Bytes::copy_of(text), files.identity.id);
      text.clear();
      for (source::SpoolRecord& record : records) {
        record.taken_ns += error.count();
        text += Bytes::join(source::spool_frame(encode(record), files.identity.id)).text();
      }
    }
    files.identity.clock_offset_ns.reset();
  }

  void start_again() {
    set_away(false);
    start();
    rig.world.run_for(5s);
  }

  /// How often each packet is in the stream, in that era.
  std::map<uint32_t, uint64_t> packets_in(Era era) {
    rig.world.run_for(1s);
    std::map<uint32_t, uint64_t> times;
    for (const Seen& seen : rig.stream("left")) {
      std::vector<uint32_t> pixels;
      std::vector<int32_t> tofs_ns;
      EXPECT_TRUE(events::unpack(seen.body.span(), pixels, tofs_ns));
      if (era_of(seen.record.pulse) != era) continue;
      for (const uint32_t packet : pixels) ++times[packet];
    }
    for (auto& [packet, events] : times) events /= kEvents;
    return times;
  }

  void expect_once_each(Era era, size_t packets) {
    const auto times = packets_in(era);
    EXPECT_EQ(times.size(), packets);
    EXPECT_THAT(times, Each(testing::Pair(testing::_, 1)));
  }

  /// Returns the errors. It removes nothing, like a command that is killed at its end.
  std::vector<std::string> send_aside(std::optional<Era> era = {}, bool are_new = false) {
    std::vector<std::string> errors;
    const std::string name = fmt::format("operator-{}", ++commands);
    rig.world.add(name, [&](Env& env) -> std::shared_ptr<void> {
      auto sender = std::make_shared<source::LateSender>(
          env, rig.ingests, source::LateSender::Options{"left", files.identity.id, era, are_new});
      for (const auto& [place, record] : files.aside) {
        sender->send(record, [&errors](const std::string& error) { errors.push_back(error); });
      }
      return sender;
    });
    EXPECT_TRUE(rig.world.run_until(
        [&] {
          if (meanwhile) meanwhile(errors.size());
          return errors.size() >= interrupt_after.value_or(files.aside.size());
        },
        60s));
    rig.world.kill(name);
    std::erase(errors, "");
    return errors;
  }

  /// The program closes 30 pulses too many, and is believed.
  void close_too_far() {
    start_again();
    rig.play(rig.connect("timing"), 0, 120);
    play(30);
    sent = core()->send({.closed = {40}});
    settle();
  }

  int commands = 0;
  /// A command is killed once so many of its batches are answered.
  std::optional<size_t> interrupt_after;
  std::function<void(size_t answered)> meanwhile;
};

TEST_P(SettingAside, AnOldSpoolStaysOutOfTheNextEraWhateverTheClockDoesAtABoot) {
  spool_around_a_restart(/*is_older=*/true);
  rig.world.run_for(120s);
  boot_with_a_clock_behind_by(std::array<Duration, 4>{0s, 60s, 3600s, -60s}.at(GetParam() % 4));
  start_again();
  EXPECT_THAT(packets_in(1), IsEmpty());
  EXPECT_EQ(files.aside.size(), 60);
  EXPECT_THAT(files.segments, IsEmpty());

  play(30);
  expect_once_each(1, 30);
  EXPECT_THAT(send_aside(), Each(HasSubstr("which of the eras 0 to 1")));
  EXPECT_THAT(send_aside(0), IsEmpty());
  expect_once_each(0, 60);
  play(30);
  expect_once_each(1, 60);
  EXPECT_EQ(failure, "");
}

TEST_P(SettingAside, ANewSpoolWaitsForItsEraToBeNamedAfterABoot) {
  spool_around_a_restart(/*is_older=*/false);
  boot_with_a_clock_behind_by(0s);
  rig.play(rig.connect("timing"), 0, 60);
  start_again();
  EXPECT_THAT(packets_in(1), IsEmpty());
  EXPECT_THAT(send_aside(1), IsEmpty());
  expect_once_each(1, 60);
}

TEST_P(SettingAside, ASpoolThatHasHeardOfTheEraNeedsNoClockAfterABoot) {
  restart_timing();
  start_again();
  close();
  start();
  set_away(true);
  play(60);
  close();
  boot_with_a_clock_behind_by(3600s);
  start_again();
  expect_once_each(1, 60);
  EXPECT_THAT(files.aside, IsEmpty());
}

TEST_P(SettingAside, WithinOneBootOnlyTheBatchesFromBeforeARestartAre) {
  start();
  set_away(true);
  play(60);
  restart_timing();
  play(30);
  set_away(false);
  settle();
  for (size_t index = 0; index < 90; ++index) {
    ASSERT_EQ(outcomes.at(index).fate, index < 60 ? Outcome::kSetAside : Outcome::kSaved) << index;
  }
  EXPECT_EQ(files.aside.size(), 60);
  expect_once_each(1, 30);
  for (const Seen& seen : rig.stream("left")) gaps.add(seen.record.gaps);
  EXPECT_GT(gaps.omissions.count, 0);
}

TEST_P(SettingAside, NothingIsLostThoughNoIngestCanTellHowOldTheEraIs) {
  rig.play(rig.connect("timing"), 0, 30);
  const Address writer = rig.serving("timing");
  const Address other = rig.ingests[rig.ingests[0] == writer ? 1 : 0];
  rig.world.set_paused(other, true);
  restart_timing();
  rig.world.run_for(3s);
  rig.world.kill(writer);
  start();
  play(60);
  rig.world.set_paused(other, false);
  settle();
  sent = core()->send({.closed = {30}});
  settle();
  EXPECT_THAT(send_aside(1, true), IsEmpty());
  expect_once_each(1, 60);
}

TEST_P(SettingAside, TheBacklogOfALifeThatARestartEndedIsProvedNew) {
  rig.play(rig.connect("timing"), 0, 6);
  start();
  play(61);
  settle();
  set_away(true);
  play(59);
  restart_timing();
  set_away(false);
  settle();
  EXPECT_EQ(outcomes.back().fate, Outcome::kSpooled);
  rig.world.kill("readout");
  start_again();
  EXPECT_THAT(packets_in(1), IsEmpty());
  // Its first pulses hold some of their packets already.
  EXPECT_THAT(send_aside(0), IsEmpty());
  expect_once_each(0, 120);
}

TEST_P(SettingAside, ABatchThatWasOnItsWayAtARestartIsKeptToo) {
  for (uint64_t life = 0; life < GetParam() % 4; ++life) {
    start_again();
    close();
  }
  start_again();
  rig.world.set_paused("readout", true);
  restart_timing();
  rig.world.set_paused("readout", false);
  play(1);
  settle();
  EXPECT_THAT(failure, HasSubstr("timing was restarted"));
  rig.world.kill("readout");
  start_again();
  EXPECT_EQ(files.aside.size(), 1);
}

TEST_P(SettingAside, ALifeThatNeverJoinedLeavesNoOldIdsToTheNextEra) {
  start();
  play(60);
  settle();
  close();
  start();
  set_away(true);
  play(60);
  close();
  restart_timing();
  // The new IDs have passed the spool's first.
  rig.play(rig.connect("timing"), 0, 90);
  start_again();
  EXPECT_THAT(packets_in(1), IsEmpty());
  EXPECT_EQ(files.aside.size(), 60);
}

TEST_P(SettingAside, ASpoolOfAnEarlierEraCarriesOnOnceAStandbyHasLeft) {
  spool_around_a_restart(/*is_older=*/true);
  Life& standby = rig.connect("left");
  ASSERT_EQ(rig.send(standby, {.cursor = Bytes::copy_of("another way")}).reason, "");
  start_again();
  EXPECT_THAT(std::exchange(failure, ""), HasSubstr("halvard source close"));
  rig.world.kill("readout");
  ASSERT_EQ(rig.send(standby, {.sign_off = true}).reason, "");
  start_again();
  play(30);
  settle();
  EXPECT_EQ(failure, "");
  EXPECT_EQ(files.aside.size(), 60);
  expect_once_each(1, 30);
}

TEST_P(SettingAside, ASpoolOfAnEarlierReleaseStaysOutOfTheNextEra) {
  write_as_the_last_release();
  restart_timing();
  start_again();
  EXPECT_THAT(packets_in(1), IsEmpty());
  EXPECT_THAT(send_aside(0), IsEmpty());
  expect_once_each(0, 9);
}

TEST_P(SettingAside, ADiskThatCannotTakeThemLeavesTheSpoolAsItIs) {
  spool_around_a_restart(/*is_older=*/true);
  const auto segments = files.segments;
  files.failing = true;
  start_again();
  EXPECT_THAT(failure, HasSubstr("no space left"));
  EXPECT_EQ(files.segments, segments);
  files.failing = false;
  rig.world.kill("readout");
  start_again();
  EXPECT_EQ(files.aside.size(), 60);
  EXPECT_THAT(packets_in(1), IsEmpty());
}

TEST_P(SettingAside, WhatAWrongWatermarkShutsOutIsSavedOnceHoweverOftenItIsSent) {
  close_too_far();
  play(120);
  settle();
  EXPECT_EQ(outcomes.at(31).fate, Outcome::kSetAside);
  EXPECT_EQ(outcomes.back().fate, Outcome::kSaved);
  EXPECT_EQ(packets_in(0).size() + files.aside.size(), 150);

  bool killed = false;
  meanwhile = [&](size_t answered) {
    if (answered >= 20 && !std::exchange(killed, true)) rig.world.kill(rig.serving("left"));
  };
  // The straggler of pulse 10 has fellows that were saved.
  EXPECT_THAT(send_aside(), testing::ElementsAre(kMayRepeat));
  EXPECT_TRUE(killed);
  expect_once_each(0, 149);
  EXPECT_THAT(send_aside({}, true), IsEmpty());
  expect_once_each(0, 150);
  for (const Seen& seen : rig.stream("left")) gaps.add(seen.record.gaps);
  EXPECT_EQ(gaps.late, files.aside.size() * kEvents);
  EXPECT_EQ(gaps.left_out, 0);
  EXPECT_THAT(gaps.omissions.latest, HasSubstr("aside"));
}

TEST_P(SettingAside, EventsRightBehindAWrongWatermarkStillGetItRefused) {
  start_again();
  rig.play(rig.connect("timing"), 0, 12);
  play(30);
  core()->send({.closed = {400}});
  play(60);
  settle();
  EXPECT_EQ(outcomes.at(30).fate, Outcome::kRefused);
  expect_once_each(0, 90);
  EXPECT_THAT(files.aside, IsEmpty());
}

TEST_P(SettingAside, ALifeThatRepeatsClosedPulsesCountsNothingTwice) {
  for (int life = 0; life < 2; ++life) {
    start();
    for (uint32_t pulse = 0; pulse < 9; ++pulse)
      sent = core()->send(tagged_batch(pulse, pulse, kEvents, pulse + 1));
    settle();
    close();
  }
  EXPECT_EQ(send_aside(), std::vector(9, std::string(kMayRepeat)));
  expect_once_each(0, 9);
}

TEST_P(SettingAside, WhatAFailingDiskCannotKeepIsRefusedAndTallied) {
  close_too_far();
  files.failing = true;
  play(120);
  settle();
  EXPECT_EQ(outcomes.at(31).fate, Outcome::kRefused);
  const size_t missing = 150 - packets_in(0).size();
  for (const Seen& seen : rig.stream("left")) gaps.add(seen.record.gaps);
  EXPECT_EQ(gaps.left_out, missing * kEvents);
}

TEST_P(SettingAside, EachPacketIsSavedOrSetAsideThroughWrongWatermarksAndRestarts) {
  start_again();
  rig.play(rig.connect("timing"), 0, 1200);
  for (int round = 0; round < 40; ++round) {
    set_away(rig.world.below(3) == 0);
    play(rig.world.below(40));
    sent = core()->send(
        {.closed = {tag / 3 + 2 + rig.world.below(3)}, .jump = rig.world.below(2) == 0});
    play(1 + rig.world.below(6));
    rig.world.run_for(std::chrono::microseconds(rig.world.below(4000)));
    if (rig.world.below(2) == 0) continue;
    close();
    start();
  }
  set_away(false);
  play(30);
  settle();
  EXPECT_GT(files.aside.size(), 20);
  EXPECT_EQ(packets_in(0).size() + files.aside.size(), tag);
  EXPECT_THAT(send_aside({}, true), IsEmpty());
  expect_once_each(0, tag);
}

TEST_P(SettingAside, ACopyIsKeptHoweverOftenItIsSent) {
  close_too_far();
  for (int copy = 0; copy < 2; ++copy) sent = core()->send(tagged_batch(20, 100, kEvents));
  settle();
  EXPECT_EQ(send_aside().size(), 1);
  files.aside.erase(files.aside.begin());
  send_aside();
  EXPECT_EQ(packets_in(0).at(100), 1);
}

TEST_P(SettingAside, EachBatchIsSavedOnceThroughAStormOfInterruptedCommands) {
  close_too_far();
  play(120);
  settle();
  // Reading the stream anew then takes longer than a command waits between its tries.
  for (int entry = 0; entry < 2000; ++entry) sent = core()->send({});
  settle();
  rig.world.run_for(1s);
  for (const Address& ingest : rig.ingests) rig.world.set_bandwidth(ingest, 300e3);
  const auto all = files.aside;
  // Each command begins at an earlier pulse than the one before.
  for (size_t skipped = all.size(); skipped > 0;) {
    skipped -= std::min<size_t>(skipped, 10 + rig.world.below(20));
    files.aside = {std::next(all.begin(), static_cast<int>(skipped)), all.end()};
    interrupt_after = 1 + rig.world.below(files.aside.size());
    send_aside({}, true);
  }
  interrupt_after.reset();
  EXPECT_THAT(send_aside({}, true), IsEmpty());
  rig.world.run_for(30s);
  expect_once_each(0, 150);
}

TEST_P(SettingAside, IdsThatBeginAgainAreOfNoEraUntilOneIsNamed) {
  start_again();
  rig.play(rig.connect("timing"), 0, 180);
  for (uint64_t pulse = 0; pulse < 180; ++pulse) sent = core()->send({.closed = {pulse + 1}});
  settle();
  if (GetParam() % 2 == 0) {
    close();
    start_again();
  }
  for (uint32_t pulse = 0; pulse < 170; ++pulse)
    sent = core()->send(tagged_batch(pulse, pulse, kEvents, pulse + 1));
  settle();
  EXPECT_THAT(send_aside(), testing::AllOf(testing::SizeIs(170), Each(HasSubstr("eras 0 to 1"))));
  EXPECT_THAT(packets_in(0), IsEmpty());

  restart_timing();
  rig.world.kill("readout");
  rig.play(rig.connect("timing"), 170, 200);
  start_again();
  EXPECT_THAT(send_aside(1), IsEmpty());
  expect_once_each(1, 170);
}

TEST_P(SettingAside, ANewSpoolSendsNoIdsThatHaveBegunAgainAsLate) {
  rig.play(rig.connect("timing"), 6000, 6012);
  start_again();
  play(30);
  settle();
  EXPECT_THAT(send_aside(), testing::AllOf(testing::SizeIs(30), Each(HasSubstr("eras 0 to 1"))));
  EXPECT_THAT(packets_in(0), IsEmpty());
}

TEST_P(SettingAside, ALifeThatRepeatsWhatASignOffClosedCountsNothingTwice) {
  for (int life = 0; life < 2; ++life) {
    start_again();
    core()->send(tagged_batch(3, 1, kEvents));
    sent = core()->send({.sign_off = true});
    settle();
    rig.world.kill("readout");
  }
  expect_once_each(0, 1);
  EXPECT_EQ(files.aside.size(), 1);
}

TEST_P(SettingAside, WhatAFullSpoolDroppedBeforeARestartIsStillTallied) {
  limit = 32 << 10;
  start();
  set_away(true);
  play(600);
  restart_timing();
  set_away(false);
  settle();
  const size_t dropped = tag - files.aside.size();
  ASSERT_GT(dropped, 0);
  sent = core()->send({.closed = {1}});
  settle();
  rig.world.run_for(1s);
  for (const Seen& seen : rig.stream("left")) gaps.add(seen.record.gaps);
  EXPECT_EQ(gaps.left_out, dropped * kEvents);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SettingAside, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace halvard::sim
