// Each entry stays on two disks, and on no more.

#include "archive/site.hpp"
#include "base/error.hpp"
#include "storage/archive/served_store.hpp"
#include "storage/log/archive_port.hpp"

namespace halvard::archive {
namespace {

using testing::Contains;
using testing::HasSubstr;

class CopiesTest : public testing::Test, public Site {
 protected:
  bool spare_empties(size_t spare = 2) {
    return world.run_until([&] { return disks.at(spare)->find(".entries").empty(); }, 30s);
  }

  /// The least number of disks that any entry of the bank is on.
  size_t fewest_copies() {
    std::vector<size_t> copies(story.streams[kBank].size());
    for (const Disk& disk : disks) {
      StreamFiles files(disk->after_power_cut(0), stream_directory("archive", kBank),
                        FileSystem::Mode::kRead, {});
      for (size_t entry = 0; entry < copies.size(); ++entry) {
        copies[entry] += files.read(Offset{entry}, 1).size();
      }
    }
    for (size_t node = 0; node < logs.size(); ++node) {
      for (const auto& [segment, entries] : logs.disk(node).contents.entries) {
        if (segment.stream != kBank) continue;
        for (const auto& [offset, entry] : entries) ++copies[offset.value];
      }
    }
    return std::ranges::min(copies);
  }
};

TEST_F(CopiesTest, TheLogKeepsWhatOnlyOneArchiveHas) {
  world.kill(kArchivers[1]);
  world.kill(kArchivers[2]);
  story.run(10);
  commit();
  logs.disk(0).space = store::Space::kReserve;
  world.run_for(60s);
  EXPECT_TRUE(recounts(1, 0));
  EXPECT_EQ(bank_entries_in_log(), 10 * 7);
}

TEST_F(CopiesTest, TheLogTrimsWithoutEtcd) {
  ASSERT_TRUE(archive_runs({5}));
  for (const Address& archiver : kArchivers) world.cut(archiver, "etcd");
  for (const Address& node : logs.roster().logs) world.cut(node, "etcd");
  restart_all();
  EXPECT_TRUE(archive_runs({10}));
}

TEST_F(CopiesTest, EveryDiskIsLostInTurnWhileRunsGoOn) {
  ASSERT_TRUE(archive_runs({20}));
  RunId runs = 1;
  for (size_t turn = 0; turn < 12; ++turn, ++runs) {
    SCOPED_TRACE(turn);
    story.run(10);
    commit();
    world.run_for(world.between(0s, 20s));
    // Half the time it is a whole machine.
    const size_t victim = turn % 3;
    if (turn / 3 != 1) restart_with(victim, empty_disk());
    if (turn / 3 != 0) logs.replace_disk(victim, {});
    world.heal();
    EXPECT_GE(fewest_copies(), 1);
    world.run_for(2s);
    ASSERT_TRUE(calm());
    EXPECT_GE(fewest_copies(), 2);
  }
  ASSERT_TRUE(trimmed());
  for (RunId run = 1; run <= runs; ++run) EXPECT_TRUE(recounts(run)) << run;
  EXPECT_EQ(replay(Offset{}), Offset{});
  EXPECT_TRUE(spare_empties());
}

TEST_F(CopiesTest, AnArchiverIsNotCleanUntilItHasItsCopyBack) {
  ASSERT_TRUE(archive_runs({30}));
  restart_with(0, empty_disk());
  ASSERT_TRUE(world.run_until([&] { return problems().empty(); }, 30s));
  EXPECT_TRUE(recounts(1, 0));
}

TEST_F(CopiesTest, AnArchiverIsNotCleanUntilWhatItSaidWithItsLostDiskIsTrueAgain) {
  story.run(10);
  commit();
  world.run_for(3s);
  for (const size_t other : {0, 2}) world.cut(kArchivers[1], kArchivers[other]);
  restart_with(1, empty_disk());
  ASSERT_TRUE(world.run_until([&] { return problems(1).empty(); }, 5s));
  world.set_paused(kArchivers[1], true);
  logs.disk(0).space = store::Space::kReserve;
  ASSERT_TRUE(world.run_until([&] { return bank_entries_in_log() == 1; }, 4s));
  world.run_for(1s);
  EXPECT_GE(fewest_copies(), 2);
}

TEST_F(CopiesTest, ASpareThatTakesALostKeepersPlaceIsNotCleanUntilItHasWhatThatOneHad) {
  follows_ranking = true;
  restart_all();
  ASSERT_TRUE(calm());
  story.run(10);
  commit();
  world.run_for(3s);
  world.kill(kArchivers[1]);
  disks[1] = empty_disk();
  // The log lets go on the lost keeper's last word, and the spare is slow to hear of that.
  for (const Address& node : logs.roster().logs) world.cut(kArchivers[2], node);
  logs.disk(0).space = store::Space::kReserve;
  ASSERT_TRUE(world.run_until([&] { return bank_entries_in_log() == 1; }, 4s));
  ranking = {kArchivers[0], kArchivers[2]};
  world.run_for(2s);
  ASSERT_EQ(fewest_copies(), 1);
  EXPECT_FALSE(calm(2s));
  EXPECT_THAT(problems(2), testing::Contains(testing::HasSubstr("waits for the log nodes")));

  world.heal();
  ASSERT_TRUE(calm());
  EXPECT_GE(fewest_copies(), 2);
}

TEST_F(CopiesTest, ArchiversAreNotCleanByAPlanThatHasBeenReplaced) {
  follows_ranking = true;
  restart_all();
  ASSERT_TRUE(archive_runs({10}));
  ASSERT_TRUE(calm());
  world.kill(kArchivers[1]);
  disks[1] = empty_disk();
  ranking = {kArchivers[0], kArchivers[2]};
  ASSERT_TRUE(calm());
  EXPECT_GE(fewest_copies(), 2);
}

TEST_F(CopiesTest, AKeeperWhoseDiskHangsTurnsReadersAwayAndOneThatIsAlwaysSlowServesThem) {
  ASSERT_TRUE(archive_runs({10}));
  const auto served = make_served_store(
      *archiver_envs[0], open_directory(disks[0]->after_power_cut(0), "archive", {kBank}, {}),
      [](const std::string& /*stream*/) { return Offset::max(); }, {});
  stall_disk(0);
  std::vector<size_t> answers;
  const auto note = [&](const std::vector<log::Entry>& found) { answers.push_back(found.size()); };
  const store::SegmentId bank = log::archive_segment(kBank);
  const Pending first = served->read(bank, Offset{0}, 1, note);
  const Pending second = served->read(bank, Offset{30}, 1, note);
  const Pending partner = served->read_to_archive(bank, Offset{60}, 1, note);
  world.run_for(3s);
  EXPECT_TRUE(served->stalled());
  EXPECT_THAT(answers, testing::ElementsAre(0, 0));
  world.run_for(90s);
  EXPECT_THAT(answers, testing::ElementsAre(0, 0, 1));

  for (const uint64_t from : {30, 45}) {
    answers.clear();
    stall_disk(0);
    const Pending slow = served->read(bank, Offset{from}, 1, note);
    world.run_for(90s);
    EXPECT_THAT(answers, testing::ElementsAre(from == 30 ? 0 : 1));
  }
}

TEST_F(CopiesTest, ReplaysDoNotWaitForAKeeperWhoseDiskHangs) {
  const auto time_replays = [](std::optional<size_t> stalled) {
    Site site;
    EXPECT_TRUE(site.archive_runs({10}) && site.calm());
    if (stalled) site.stall_disk(*stalled);
    const Instant start = site.world.now();
    for (int reader = 0; reader < 11; ++reader) EXPECT_TRUE(site.replay(Offset{}));
    return site.world.now() - start;
  };
  const Duration slowest = std::max(time_replays(0), time_replays(1));
  EXPECT_LT(slowest, 3s);
  EXPECT_GT(slowest, time_replays(std::nullopt) + 1s) << "no reader met the disk that hangs";
}

TEST_F(CopiesTest, WhatAKeeperHasOnADiskThatHangsIsCopiedToTheSpare) {
  ASSERT_TRUE(archive_runs({10}) && calm());
  stall_disk(1);
  story.run(2);
  commit();
  world.run_for(30s);
  EXPECT_TRUE(recounts(1, 2));
}

TEST_F(CopiesTest, TheSpareStandsInForAKeeperThatFallsBehind) {
  ASSERT_TRUE(archive_runs({2}) && calm() && spare_empties());
  constexpr size_t kWindowsPerSecond = 8;
  const auto play = [&](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      story.run(kWindowsPerSecond);
      commit();
      world.run_for(1s);
    }
  };
  world.set_bandwidth(kArchivers[1], 20e3);
  play(40);
  EXPECT_LT(bank_entries_in_log(), 15 * kWindowsPerSecond * 7);
  EXPECT_GT(report(1).metrics["archive_missing_entries"], 0);
  EXPECT_GE(fewest_copies(), 2U);
  world.set_bandwidth(kArchivers[1], 0);
  EXPECT_TRUE(calm());
  EXPECT_TRUE(spare_empties());
}

TEST_F(CopiesTest, ASpareGivesUpItsMarksWithItsFrames) {
  world.kill(kArchivers[1]);
  ASSERT_TRUE(archive_runs({2}));
  ASSERT_FALSE(disks[2]->find(".finished").empty());
  world.restart(kArchivers[1]);
  ASSERT_TRUE(calm() && spare_empties());
  EXPECT_THAT(disks[2]->find(".finished"), testing::IsEmpty());
}

TEST_F(CopiesTest, ADiskThatHangsIsNoticedWithNothingToWrite) {
  ASSERT_TRUE(archive_runs({10}) && calm() && spare_empties());
  world.run_for(10s);
  stall_disk(1);
  world.run_for(40s);
  EXPECT_THAT(problems(1), Contains(HasSubstr("disk has stalled")));
  EXPECT_TRUE(recounts(1, 2));
  EXPECT_TRUE(calm(120s));
}

TEST_F(CopiesTest, AnIdleDiskThatOnlyReadsIsReportedAndGetsASpare) {
  ASSERT_TRUE(archive_runs({10}) && calm() && spare_empties());
  world.run_for(10s);
  faults[1].fail_sync = true;
  world.run_for(40s);
  EXPECT_THAT(problems(1), Contains(HasSubstr("disk fails")));
  EXPECT_TRUE(recounts(1, 2));
  faults[1] = {};
  EXPECT_TRUE(calm() && spare_empties());
}

TEST_F(CopiesTest, ADiskThatFailsARepairCountsAsNoCopy) {
  struct FailingDisk : sim::MemoryFileSystem {
    std::unique_ptr<store::File> open(const Path& path, Mode mode) override {
      if (failing && path.string().find(kBank) != std::string::npos)
        throw std::system_error(std::make_error_code(std::errc::io_error));
      return MemoryFileSystem::open(path, mode);
    }
    bool failing = true;
  };
  ASSERT_TRUE(archive_runs({10}) && calm());
  const auto disk = std::make_shared<FailingDisk>();
  restart_with(1, disk);
  world.run_for(40s);
  EXPECT_THAT(problems(1), Contains(HasSubstr("disk fails")));
  EXPECT_TRUE(recounts(1, 2));
  disk->failing = false;
  EXPECT_TRUE(calm());
}

TEST_F(CopiesTest, TheSpareStandsInForKeepersThatDoNotHearEachOther) {
  ASSERT_TRUE(archive_runs({2}));
  world.cut(kArchivers[0], kArchivers[1]);
  world.cut(kArchivers[1], kArchivers[0]);
  EXPECT_TRUE(archive_runs({10}));
  EXPECT_GE(fewest_copies(), 2);
}

TEST_F(CopiesTest, AnOldDiskCatchesUp) {
  ASSERT_TRUE(archive_runs({5}));
  const Disk old = disks[1]->after_power_cut(0);
  ASSERT_TRUE(archive_runs({30}));
  restart_with(1, old);
  EXPECT_TRUE(calm());
  EXPECT_TRUE(recounts(1) && recounts(2));
}

TEST_F(CopiesTest, ScrubbingFindsWhatNobodyReads) {
  ASSERT_TRUE(archive_runs({30}));
  damage(0, 0);
  damage(0, 30);
  damage(1, 31);
  damage(1, 30 * 7 - 2);
  for (const Path& file : disks[0]->find(".entries")) {
    if (file.string().find("left/000000000000100") != std::string::npos) disks[0]->remove(file);
  }
  EXPECT_THROW(recounts(1, 0), Error);
  world.run_for(20s);
  EXPECT_EQ(report(0).metrics["archive_repaired_entries_total"], 2 + 25);
  EXPECT_TRUE(calm(0s));
  EXPECT_TRUE(recounts(1));
}

TEST_F(CopiesTest, AReaderFromAPulseGetsAnEntryThatWasRepaired) {
  ASSERT_TRUE(archive_runs({30}));
  const std::vector<log::Entry>& bank = story.streams[kBank];
  size_t entry = 30;
  while (bank[entry].body.empty() || bank[entry].reach == bank[entry - 1].reach) ++entry;
  damage(0, entry);
  // Without its table, the chunk is scanned, and then has no row for that entry.
  for (const Path& table : disks[0]->find(".table")) disks[0]->remove(table);
  restart_with(0, disks[0]);
  world.run_for(20s);
  ASSERT_TRUE(calm(0s));
  StreamFiles files(disks[0], stream_directory("archive", kBank), FileSystem::Mode::kRead, {});
  EXPECT_LE(files.seek(bank[entry - 1].reach).value().value, entry);
}

TEST_F(CopiesTest, ASpareStandsInAndThenGivesItsCopiesUp) {
  ASSERT_TRUE(archive_runs({20}));
  EXPECT_TRUE(disks[2]->find(".entries").empty());
  world.kill(kArchivers[0]);
  ASSERT_TRUE(archive_runs({20}));
  EXPECT_TRUE(recounts(1, 2) && recounts(2, 2));
  EXPECT_EQ(replay(Offset{}), Offset{});
  world.restart(kArchivers[0]);
  EXPECT_TRUE(spare_empties());
  EXPECT_TRUE(recounts(1) && recounts(2));
}

TEST_F(CopiesTest, ASpareStandsInForAFailingDisk) {
  faults[1].fail_sync = true;
  ASSERT_TRUE(archive_runs({20}));
  EXPECT_TRUE(recounts(1, 0) && recounts(1, 2));
}

TEST_F(CopiesTest, CopiesMoveWhenAStreamGetsOtherKeepers) {
  ASSERT_TRUE(archive_runs({20}));
  ranking = {kArchivers[2], kArchivers[1]};
  restart_all();
  EXPECT_TRUE(spare_empties(0));
  EXPECT_TRUE(recounts(1, 1) && recounts(1, 2));
}

TEST_F(CopiesTest, RepairBringsNoDeletedRunBack) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  const Disk old = disks[1]->after_power_cut(0);
  world.kill(kArchivers[1]);
  ASSERT_TRUE(give(order_to_delete(2)).done);
  for (const Disk& disk : {old, empty_disk()}) {
    restart_with(1, disk);
    world.run_for(5s);
    EXPECT_TRUE(calm());
    EXPECT_FALSE(has_events(0, 9 * 7, 40 * 7) || has_events(1, 9 * 7, 40 * 7));
    EXPECT_TRUE(recounts(1) && recounts(3));
  }
}

TEST_F(CopiesTest, DeletedEventsPassAFullArchiveAndLeaveNoTrace) {
  ASSERT_TRUE(archive_runs({5}));
  const Pulse end = order_to_delete(1).end;
  limit_bytes = 1;
  restart_all();
  world.run_for(2s);
  story.run(20);
  commit();
  world.run_for(20s);
  EXPECT_THAT(problems(), Contains(HasSubstr("The archive is full")));
  ASSERT_TRUE(give({2, end, Pulse::max(), "ada"}).done);
  ASSERT_TRUE(trimmed());
  EXPECT_FALSE(has_events(0, 5 * 7, 20 * 7) || has_events(1, 5 * 7, 20 * 7));
}

TEST_F(CopiesTest, DeletingFreesSpaceOnADiskThatTakesNoWrite) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  const Deletion order = order_to_delete(2);
  faults.fill({.full = true});
  EXPECT_GT(give(order).freed_bytes, 20 * 6 * 200 * 3);
  faults = {};
  EXPECT_TRUE(give(order).done && calm());
  EXPECT_FALSE(has_events(0, 9 * 7, 40 * 7));
}

TEST_F(CopiesTest, ABackupThatNeverRemovesFilesStaysGood) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  const Disk backup = disks[0]->after_power_cut(0);
  ASSERT_TRUE(give(order_to_delete(2)).done);
  for (const Path& path : disks[0]->find("")) backup->copy_from(*disks[0], path);
  restart_with(0, backup);
  EXPECT_TRUE(recounts(1, 0) && recounts(3, 0));
  EXPECT_TRUE(calm());
  EXPECT_FALSE(has_events(0, 9 * 7, 40 * 7));
}

/// The same story as the fixture's for `common` windows, and then another.
Site::Disk archive_of_a_fork(size_t common) {
  Site other;
  if (common > 0) other.story.run(common);
  other.story.idle(3);
  other.story.run(30);
  for (auto& [stream, entries] : other.story.streams) {
    const size_t shared = common > 0 ? entries.size() * common / (common + 30) : 0;
    for (log::Entry& entry : std::span(entries).subspan(shared))
      entry.state = Bytes::copy_of("other");
  }
  other.commit();
  EXPECT_TRUE(other.trimmed());
  return other.disks[0]->after_power_cut(0);
}

TEST_F(CopiesTest, AnotherHistoryIsSetAsideAndNeverServed) {
  ASSERT_TRUE(archive_runs({10}));
  for (const size_t common : {10, 0}) {
    SCOPED_TRACE(common);
    restart_with(0, archive_of_a_fork(common));
    world.run_for(3s);
    EXPECT_EQ(replay(Offset{}), Offset{});
    ASSERT_TRUE(archive_runs({5}));
    EXPECT_TRUE(calm());
    EXPECT_THAT(disks[0]->find(".entries"),
                Contains(testing::Property(&Path::native, HasSubstr("set-aside"))));
    EXPECT_TRUE(recounts(1) && recounts(2));
    EXPECT_EQ(replay(Offset{}), Offset{});
  }
}

}  // namespace
}  // namespace halvard::archive
