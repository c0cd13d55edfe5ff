// Backups that are copied back, and clusters that are restored under newer archives.

#include <gtest/gtest-spi.h>

#include "archive/site.hpp"
#include "formats/source_record.hpp"

namespace halvard::archive {
namespace {

/// As `rsync` without `--delete`.
void copy_back(const Site::Disk& backup, const Site::Disk& disk,
               const std::function<bool(const Path&)>& chosen = {}) {
  for (const Path& path : backup->find("")) {
    if (!chosen || chosen(path)) disk->copy_from(*backup, path);
  }
}

class RestoreTest : public testing::Test, public Site {
 protected:
  /// What an archiver that started now would claim.
  log::Ranges claimed(size_t archiver) {
    return StreamFiles(disks.at(archiver)->after_power_cut(0), stream_directory("archive", kBank),
                       FileSystem::Mode::kWrite, {})
        .held();
  }

  /// Both keepers get the archives of a future that began with this site's two runs. It had two
  /// more, and deleted the events from the watermark of entry `first` to the end of run 3.
  void take_undone_archives(size_t first) {
    ASSERT_TRUE(archive_runs({10, 15}));
    take_archives_of_a_future(first, {});
  }

  /// Plays two runs that stay in the log.
  void play_without_archivers() {
    for (const Address& archiver : archivers) world.kill(archiver);
    for (const size_t windows : {10, 15}) story.run(windows);
  }

  /// That future's archivers knew the `early` orders before they had any entries.
  void take_archives_of_a_future(size_t first, const std::vector<Deletion>& early) {
    Site undone;
    for (const size_t keeper : {0, 1}) {
      for (const Deletion& order : early) ASSERT_TRUE(undone.give(order, keeper).done);
    }
    for (const size_t windows : {10, 15, 40, 5}) undone.story.run(windows);
    for (auto& [stream, entries] : undone.story.streams) {
      std::ranges::copy(story.streams[stream], entries.begin());
      for (log::Entry& entry : std::span(entries).subspan(story.streams[stream].size())) {
        entry.state = Bytes::copy_of("undone");
      }
    }
    undone.commit();
    ASSERT_TRUE(undone.trimmed());
    const Pulse begin = decode<Record>(story.streams[kBank].at(first).head).value().closed;
    ASSERT_TRUE(undone.give({kNoRun, begin, undone.order_to_delete(3).end, "ada"}).done);
    undone.world.run_for(5s);
    for (const size_t keeper : {0, 1}) restart_with(keeper, undone.disks.at(keeper));
    world.run_for(3s);
  }
};

TEST_F(RestoreTest, AChunkThatABackupShortensIsNotClaimedWhole) {
  ASSERT_TRUE(archive_runs({2}));
  const Disk backup = disks[0]->after_power_cut(0);
  ASSERT_TRUE(archive_runs({10}));
  world.kill(kArchivers[0]);
  copy_back(backup, disks[0]);
  EXPECT_EQ(claimed(0), (log::Ranges{{{0}, {2 * 7}}, {{25}, {12 * 7}}}));
  world.restart(kArchivers[0]);
  ASSERT_TRUE(calm());
  EXPECT_TRUE(recounts(1) && recounts(2));
}

TEST_F(RestoreTest, ABackupThatSpansTheReplacementOfADiskStaysGood) {
  chunk_entries = 1000;
  for (int run = 0; run < 2; ++run) {
    restart_all();
    ASSERT_TRUE(archive_runs({5}));
  }
  const Disk backup = disks[0]->after_power_cut(0);
  restart_with(0, empty_disk());
  ASSERT_TRUE(archive_runs({5}) && calm());
  const auto number_of_first_chunk = [](const Disk& disk) {
    const StreamFiles files(disk, stream_directory("archive", kBank), FileSystem::Mode::kRead, {});
    return files.extent_from({}).value().chunk.number;
  };
  // Each simulated process has a clock that is wrong by its own amount, in either direction.
  const auto [low, high] =
      std::minmax({number_of_first_chunk(disks[0]), number_of_first_chunk(backup)});
  EXPECT_GT(high, low + 1000);
  copy_back(disks[0], backup);
  world.kill(kArchivers[0]);
  disks[0] = backup;
  for (const RunId run : {1, 2, 3}) EXPECT_TRUE(recounts(run, 0));
}

TEST_F(RestoreTest, DamageThatWasFoundIsStillKnownAfterARestart) {
  ASSERT_TRUE(archive_runs({10}));
  damage(0, 30);
  damage(1, 30);
  EXPECT_FALSE(replay(Offset{}));
  disks[0]->sync_directory(stream_directory("archive", kBank));
  EXPECT_FALSE(log::contains(claimed(0), Offset{30}));
}

TEST_F(RestoreTest, ABackupFromBeforeADeletionDoesNotUndoIt) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  const Disk backup = disks[0]->after_power_cut(0);
  ASSERT_TRUE(give(order_to_delete(2)).done);
  world.run_for(5s);
  for (const size_t keeper : {0, 1}) restart_with(keeper, empty_disk());
  world.run_for(15s);
  ASSERT_EQ(load_deletions(*disks[0], "archive", "story").all.size(), 1U);
  world.kill(kArchivers[0]);
  copy_back(backup, disks[0]);
  world.restart(kArchivers[0]);
  world.run_for(15s);
  EXPECT_TRUE(calm());
  EXPECT_FALSE(has_events(0, 9 * 7, 40 * 7) || has_events(1, 9 * 7, 40 * 7));
  EXPECT_TRUE(recounts(1) && recounts(3));
}

// Each table and each chunk may be copied before the deletion or after it.
TEST_F(RestoreTest, ABackupThatListedItsFilesBeforeADeletionHasTheOtherRuns) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  const Disk before = disks[0]->after_power_cut(0);
  const std::vector<Path> listed = before->find("");
  ASSERT_TRUE(give(order_to_delete(2)).done);
  world.kill(kArchivers[0]);
  const Disk after = disks[0];
  for (const std::string early : {".none", ".table", ".entries"}) {
    disks[0] = empty_disk();
    copy_back(before, disks[0], [&](const Path& path) { return path.extension() == early; });
    copy_back(after, disks[0], [&](const Path& path) {
      return path.extension() != early && std::ranges::count(listed, path) > 0;
    });
    EXPECT_TRUE(recounts(1, 0) && recounts(3, 0)) << early;
  }
}

TEST_F(RestoreTest, ABackupDoesNotBringBackTheEventsAtADeletionsEdges) {
  ASSERT_TRUE(archive_runs({1, 1, 1}));
  const Disk backup = disks[0]->after_power_cut(0);
  ASSERT_TRUE(give(order_to_delete(2)).done);
  world.kill(kArchivers[0]);
  copy_back(backup, disks[0]);
  ASSERT_TRUE(has_events(0, 7, 7));
  world.restart(kArchivers[0]);
  world.run_for(15s);
  EXPECT_TRUE(calm());
  EXPECT_FALSE(has_events(0, 7, 7));
  EXPECT_TRUE(recounts(1) && recounts(3));
}

TEST_F(RestoreTest, WhatAnUndoneHistoryDeletedDoesNotStandForNewEvents) {
  take_undone_archives(150);
  ASSERT_TRUE(archive_runs({50}));
  EXPECT_TRUE(recounts(1) && recounts(3));
}

TEST_F(RestoreTest, ANewRunIsArchivedBeforeTheLogHasPassedAnUndoneDeletion) {
  take_undone_archives(150);
  ASSERT_TRUE(archive_runs({5}));
  EXPECT_TRUE(recounts(1) && recounts(3));
}

TEST_F(RestoreTest, OlderRunsStayWhenTheEventsAroundTheBackupWereDeleted) {
  take_undone_archives(80);
  ASSERT_TRUE(archive_runs({50}));
  EXPECT_TRUE(recounts(1) && recounts(3));
}

TEST_F(RestoreTest, LateEventsThatWereDeletedBeforeTheyWereArchivedStayDeleted) {
  constexpr size_t kLate = 150;
  play_without_archivers();
  std::vector<log::Entry>& bank = story.streams[kBank];
  Record record = decode<Record>(bank[kLate].head).value();
  record.pulse = decode<Record>(bank[0].head).value().pulse;
  record.gaps.late = std::exchange(record.events, 0);
  ASSERT_GT(record.gaps.late, 0U);
  bank[kLate].head = encode(record);
  commit();
  const Offset undone{story.streams[instrument.stream_of(kTimingSource)].size() + 2};
  take_archives_of_a_future(80, {{.run = 1,
                                  .begin = record.pulse,
                                  .end = record.pulse + 1,
                                  .landmark = {{undone, 77}},
                                  .given_at = record.closed}});
  world.restart(archivers[2]);
  ASSERT_TRUE(archive_runs({50}));
  EXPECT_FALSE(has_events(0, kLate, 1) || has_events(1, kLate, 1));
}

TEST_F(RestoreTest, OpenBugDeletedEventsThatTheRestoredLogHasTakeNoRoomAgain) {
  play_without_archivers();
  commit();
  take_archives_of_a_future(80, {});
  ASSERT_FALSE(has_events(0, 125, 50));
  world.restart(archivers[2]);
  ASSERT_TRUE(archive_runs({50}));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_events(0, 125, 50)), "has_events");
}

TEST_F(RestoreTest, ADeletionOfOtherPulsesIsNotThatOfARunWithItsNumber) {
  ASSERT_TRUE(archive_runs({5}));
  ASSERT_TRUE(give({1, Pulse{100}, Pulse{200}, "ada"}).done);
  EXPECT_TRUE(recounts(1));
}

// The spare has no entries by which it could notice the restore.
TEST_F(RestoreTest, ADeletionThatARestoreUndidIsForgottenEvenIfItsPulsesRecur) {
  ASSERT_TRUE(archive_runs({5, 5}));
  const std::vector<log::Entry>& timing = story.streams[instrument.stream_of(kTimingSource)];
  Deletion given = order_to_delete(1);
  given.landmark = log::Landmark::of(Offset{4}, timing.at(4).head);
  const Pulse next = order_to_delete(2).end;
  Deletions found;
  found.add(given);
  for (const uint64_t offset : {timing.size() + 2, timing.size() + 1000}) {
    found.add({.run = 3, .begin = next, .end = next + offset, .landmark = {{{offset}, 77}}});
  }
  world.kill(kArchivers[2]);
  save_deletions(*disks[2], "archive", "story", found);
  world.restart(kArchivers[2]);
  world.run_for(5s);
  ASSERT_TRUE(archive_runs({5}));
  EXPECT_TRUE(calm());
  EXPECT_TRUE(recounts(2) && recounts(3));
  for (const Disk& disk : disks) {
    EXPECT_THAT(load_deletions(*disk, "archive", "story").all,
                testing::ElementsAre(testing::Field(&Deletion::run, 1)));
  }
}

/// The archivers start after a restore, when timing has stopped, and none has an entry that
/// the log contradicts.
class IdleAfterRestoreTest : public RestoreTest {
 protected:
  static constexpr int64_t kDayNs = 86'400'000'000'000;

  /// Appends a record to a source's stream, which ingest took so many days from now. Clocks here
  /// differ by hours.
  void add_record(Site& site, const std::string& stream, int64_t days) {
    std::vector<log::Entry>& entries = site.story.streams[stream];
    const Record last = decode<Record>(entries.back().head).value();
    const Record record{.closed = last.closed,
                        .signed_off = last.signed_off,
                        .received_ns = archiver_envs[0]->wall_ns() + days * kDayNs};
    entries.push_back({.reach = entries.back().reach, .head = encode(record)});
    site.commit();
  }

  /// The spare knows an order that was given just now, in a history that went much further.
  void return_with_an_undone_order(int64_t timing_days) {
    ASSERT_TRUE(archive_runs({5}));
    const Pulse next = order_to_delete(1).end;
    ASSERT_TRUE(
        give({.run = 2, .begin = next, .end = next + 99, .landmark = {{{1000}, 77}}}, 2).done);
    for (const Address& archiver : archivers) world.kill(archiver);
    world.restart(archivers[0]);
    add_record(*this, timing, timing_days);
    restart_all();
  }

  /// The keepers have one more entry of the bank than the log, which was taken just now.
  void return_with_an_undone_entry(int64_t timing_days) {
    ASSERT_TRUE(archive_runs({5}));
    Site undone;
    undone.story.run(5);
    undone.story.streams = story.streams;
    add_record(undone, kBank, 0);
    ASSERT_TRUE(undone.trimmed());
    add_record(*this, timing, timing_days);
    for (const size_t keeper : {0, 1}) restart_with(keeper, undone.disks.at(keeper));
    world.run_for(10s);
  }

  bool waits_for_timing(size_t archiver) {
    return testing::Value(problems(archiver),
                          testing::Contains(testing::HasSubstr("timing's next pulse")));
  }

  std::string timing = instrument.stream_of(kTimingSource);
};

TEST_F(IdleAfterRestoreTest, AnOrderThatIsOlderThanTimingsLastEntryIsForgotten) {
  return_with_an_undone_order(1);
  EXPECT_TRUE(calm());
  for (const Disk& disk : disks) EXPECT_TRUE(load_deletions(*disk, "archive", "story").all.empty());
}

TEST_F(IdleAfterRestoreTest, AnOrderStaysWhileTheLogMayBeTheWrongOne) {
  return_with_an_undone_order(-1);
  EXPECT_FALSE(calm());
  EXPECT_TRUE(waits_for_timing(2));
  EXPECT_EQ(load_deletions(*disks[2], "archive", "story").all.size(), 1U);
  add_record(*this, timing, -1);
  EXPECT_TRUE(calm());
}

TEST_F(IdleAfterRestoreTest, ASilentSourcesEntryThatIsOlderThanTimingsLastIsSetAside) {
  return_with_an_undone_entry(1);
  for (const size_t keeper : {0, 1}) {
    EXPECT_EQ(claimed(keeper), (log::Ranges{{{0}, {story.streams[kBank].size()}}}));
    EXPECT_FALSE(waits_for_timing(keeper));
  }
  EXPECT_TRUE(recounts(1));
}

TEST_F(IdleAfterRestoreTest, ASilentSourcesEntryStaysWhileTheLogMayBeTheWrongOne) {
  return_with_an_undone_entry(-1);
  const Offset undone{story.streams[kBank].size()};
  EXPECT_TRUE(waits_for_timing(0) && log::contains(claimed(0), undone));
  add_record(*this, timing, -1);
  world.run_for(10s);
  EXPECT_FALSE(waits_for_timing(0) || log::contains(claimed(0), undone));
}

TEST_F(RestoreTest, AnotherHistoryThatEndsBeforeTheLogBeginsIsSetAside) {
  ASSERT_TRUE(archive_runs({10, 15}));
  Site other;
  other.story.run(3);
  for (auto& [stream, entries] : other.story.streams) {
    for (log::Entry& entry : entries) entry.state = Bytes::copy_of("other");
  }
  other.commit();
  ASSERT_TRUE(other.trimmed());
  for (const size_t keeper : {0, 1}) restart_with(keeper, other.disks.at(keeper));
  world.run_for(30s);
  for (const size_t keeper : {0, 1}) EXPECT_FALSE(log::contains(claimed(keeper), Offset{}));
}

TEST_F(RestoreTest, OfAShorterHistoryWhatCameBeforeTheRestoreStays) {
  ASSERT_TRUE(archive_runs({10}));
  Site other;
  for (const size_t windows : {10, 3}) other.story.run(windows);
  for (auto& [stream, entries] : other.story.streams) {
    for (log::Entry& entry : std::span(entries).subspan(story.streams[stream].size())) {
      entry.state = Bytes::copy_of("other");
    }
  }
  other.commit();
  ASSERT_TRUE(other.trimmed());
  restart_all();
  ASSERT_TRUE(archive_runs({15, 2}));
  for (const size_t keeper : {0, 1}) restart_with(keeper, other.disks.at(keeper));
  world.run_for(30s);
  EXPECT_EQ(claimed(0).front(), (OffsetRange{{0}, {10 * 7}}));
  EXPECT_TRUE(recounts(1));
}

TEST_F(RestoreTest, AnOldBackupOfTheLogsOwnHistoryIsNotSetAside) {
  ASSERT_TRUE(archive_runs({10}));
  const std::array backups{disks[0]->after_power_cut(0), disks[1]->after_power_cut(0)};
  restart_all();
  ASSERT_TRUE(archive_runs({15}));
  for (const size_t keeper : {0, 1}) restart_with(keeper, backups.at(keeper));
  world.run_for(30s);
  EXPECT_EQ(claimed(0).front(), (OffsetRange{{0}, {10 * 7}}));
  EXPECT_TRUE(recounts(1));
}

}  // namespace
}  // namespace halvard::archive
