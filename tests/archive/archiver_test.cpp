#include "archive/site.hpp"
#include "base/error.hpp"
#include "storage/archive/directory.hpp"
#include "storage/archive/marks.hpp"

namespace halvard::archive {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class ArchiverTest : public testing::Test, public Site {
 protected:
  /// Each archiver starts anew on a disk of which others leave so much.
  void share_disks(uint64_t free) {
    struct SharedDisk : sim::MemoryFileSystem {
      explicit SharedDisk(uint64_t bytes) : left(bytes) {}
      uint64_t free_bytes(const Path& /*directory*/) override { return left; }
      uint64_t left;
    };
    for (size_t index = 0; index < disks.size(); ++index) {
      restart_with(index, std::make_shared<SharedDisk>(free));
    }
  }

  /// While the fault lasts there is an alarm and nothing is trimmed. Afterwards nothing is missing.
  void ride_out(store::DiskFault trouble, const std::string& alarm) {
    story.run(5);
    commit();
    ASSERT_TRUE(trimmed());
    faults.fill(trouble);
    world.run_for(2s);
    story.run(10);
    commit();
    world.run_for(20s);
    EXPECT_THAT(problems(), Contains(HasSubstr(alarm)));
    EXPECT_EQ(bank_entries_in_log(), 1 + 10 * 7);
    faults = {};
    ASSERT_TRUE(trimmed());
    EXPECT_TRUE(calm(3s));
    EXPECT_TRUE(recounts(1) && recounts(2));
    EXPECT_EQ(replay(Offset{}), Offset{});
  }
};

TEST_F(ArchiverTest, LetsTheLogTrimAndServesWhatItTrimmed) {
  story.run(30);
  commit();
  world.run_for(2s);
  EXPECT_EQ(bank_entries_in_log(), 30 * 7) << "recent entries stay in the log";
  ASSERT_TRUE(trimmed());
  EXPECT_TRUE(recounts(1));
  EXPECT_EQ(replay(Offset{}), Offset{});
  const Offset start = replay(first_pulse_of(1) + 20 * 6).value();
  EXPECT_LE(start.value, 20 * 7);
  EXPECT_GT(start.value, 20 * 7 - 25);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(ArchiverTest, AReaderStartsAtItsPulseInAChunkThatWasReadLately) {
  story.run(30);
  commit();
  ASSERT_TRUE(trimmed());
  const std::vector<log::Entry>& bank = story.streams[kBank];
  for (Pulse pulse = first_pulse_of(1); pulse < bank.back().reach; pulse = pulse + 5) {
    const auto exact = static_cast<uint64_t>(
        std::ranges::upper_bound(bank, pulse, {}, &log::Entry::reach) - bank.begin());
    EXPECT_LE(first_for(pulse).value, exact);
    EXPECT_THAT(exact - first_for(pulse).value, testing::Le(1)) << pulse.value;
  }
}

TEST_F(ArchiverTest, AReaderStartsNearItsPulseThoughAKeeperFilledUpLongBefore) {
  ASSERT_TRUE(archive_runs({2}));
  faults[0].full = true;
  world.run_for(2s);
  ASSERT_TRUE(archive_runs({60}));
  const uint64_t start = first_for(story.streams[kBank][400].reach).value;
  ASSERT_LE(start, 410);
  EXPECT_GT(start, 400 - chunk_entries);
}

TEST_F(ArchiverTest, TheRoomOfEachDeletedRunGoesToTheOldestThatWaits) {
  constexpr RunId kRuns = 5;
  ASSERT_TRUE(archive_runs({60}));
  limit_bytes = static_cast<uint64_t>(report(0).metrics["archive_used_bytes"]);
  restart_all();
  world.run_for(5s);
  for (RunId run = 2; run <= kRuns; ++run) story.run(25);
  commit();
  world.run_for(5s);
  // The waiting runs' frames have passed the limit.
  limit_bytes = static_cast<uint64_t>(report(0).metrics["archive_used_bytes"]);
  restart_all();
  world.run_for(5s);
  ASSERT_TRUE(problems().at(0).starts_with("The archive is full"));
  for (RunId run = 2; run <= kRuns; ++run) {
    ASSERT_TRUE(give(order_to_delete(run - 1)).done);
    world.run_for(5s);
    ASSERT_TRUE(recounts(run)) << run;
  }
}

TEST_F(ArchiverTest, ACrowdOfReadersCostsTheDiskNoMoreThanOne) {
  story.run(30);
  commit();
  ASSERT_TRUE(trimmed());
  const double passes = report(0).metrics["archive_scrub_passes_total"];
  ASSERT_TRUE(world.run_until(
      [&] { return report(0).metrics["archive_scrub_passes_total"] > passes; }, 10s));
  const uint64_t before = disks[0]->bytes_read();
  EXPECT_TRUE(crowd(300));
  EXPECT_GT(disks[0]->bytes_read(), before);
  EXPECT_LT(disks[0]->bytes_read() - before, disks[0]->total_bytes() / 2);
}

TEST_F(ArchiverTest, AScrubCountsAsAPassOnlyIfItHasReadEverything) {
  ASSERT_TRUE(archive_runs({30}));
  // Each start scrubs from another place.
  for (size_t entry = 0; entry < 200; entry += 25) {
    damage(0, entry);
    restart_with(0, disks[0]);
    ASSERT_TRUE(
        world.run_until([&] { return report(0).metrics["archive_scrub_passes_total"] > 0; }, 30s));
    auto metrics = report(0).metrics;
    EXPECT_GT(metrics["archive_damaged_total"] + metrics["archive_repaired_entries_total"], 0);
    ASSERT_TRUE(calm());
  }
}

TEST_F(ArchiverTest, AFullLogIsRelievedAtOnceEvenByARestartedArchiver) {
  instrument.barrier_pulses = 6000;
  restart_all();
  story.run(10);
  commit();
  world.run_for(10s);
  restart_all();
  world.run_for(10s);
  EXPECT_EQ(bank_entries_in_log(), 10 * 7);
  logs.disk(1).space = store::Space::kReserve;
  world.run_for(3s);
  EXPECT_EQ(bank_entries_in_log(), 1);
}

TEST_F(ArchiverTest, AFullDiskHoldsTheLogBack) {
  ride_out({.full = true}, "The archive is full");
}

TEST_F(ArchiverTest, FramesAreStillArchivedOnADiskThatTheLogHasFilledWithEvents) {
  share_disks(uint64_t{1} << 30);
  story.run(10);
  commit();
  world.run_for(20s);
  EXPECT_THAT(problems(), Contains(HasSubstr("The archive is full")));
  EXPECT_EQ(bank_entries_in_log(), 10 * 7);
  for (const auto& [segment, entries] : logs.disk(0).contents.entries) {
    if (segment.stream == instrument.frame_stream()) {
      EXPECT_EQ(entries.size(), 1);
    }
  }
  EXPECT_FALSE(disks[0]->find(".finished").empty());
}

TEST_F(ArchiverTest, DeletedEventsLeaveALogThatHasTakenTheArchivesReserveToo) {
  share_disks(uint64_t{200} << 20);
  story.run(10);
  commit();
  world.run_for(20s);
  ASSERT_EQ(bank_entries_in_log(), 10 * 7);
  EXPECT_TRUE(give({1, Pulse{}, story.streams[kBank][35].reach, "ada"}).done);
  world.run_for(20s);
  EXPECT_NEAR(bank_entries_in_log(), 35, 2);
}

TEST_F(ArchiverTest, AFailingSyncHoldsTheLogBack) {
  ride_out({.fail_sync = true}, "Archiving story/left fails");
}

TEST_F(ArchiverTest, AWriteThatTheDiskSpoilsIsFetchedAgainBeforeTheLogTrims) {
  spoil_writes = true;
  story.run(10);
  commit();
  world.run_for(20s);
  EXPECT_THAT(problems(), Contains(HasSubstr("does not read back as it was written")));
  EXPECT_EQ(bank_entries_in_log(), 10 * 7);
  spoil_writes = false;
  ASSERT_TRUE(trimmed());
  EXPECT_TRUE(recounts(1));
}

TEST_F(ArchiverTest, AnEntryThatIsDamagedInBothArchivesIsReportedAndNeverServed) {
  ASSERT_TRUE(archive_runs({10}));
  damage(0, 30);
  damage(1, 30);
  EXPECT_FALSE(replay(Offset{}));
  EXPECT_THAT(problems(), Contains(HasSubstr("Entries 30 to 30 of story/left, from pulse")));
}

TEST_F(ArchiverTest, TheLossOfBothArchivesIsReportedAndDoesNotStopTheLog) {
  story.run(5);
  story.idle(1);
  commit();
  ASSERT_TRUE(trimmed());
  restart_with(0, empty_disk());
  restart_with(1, empty_disk());
  ASSERT_TRUE(archive_runs({5}));
  EXPECT_THAT(problems(), Contains(HasSubstr("Entries 0 to 40 of story/left, from pulse 0 to")));
  EXPECT_EQ(replay(Offset{41}), Offset{41});
}

TEST_F(ArchiverTest, DeletesOneRunsEventsAndNothingElse) {
  for (const size_t windows : {9, 40, 1, 9}) story.run(windows);
  commit();
  ASSERT_TRUE(trimmed());
  for (const RunId run : {2, 3}) {
    const DeleteReply done = give(order_to_delete(run));
    EXPECT_TRUE(done.done);
    world.run_for(3s);
    EXPECT_TRUE(run == 3 || done.freed_bytes > 40 * 6 * 200 * 3 * 2);
    EXPECT_THAT([&] { recounts(run); }, testing::ThrowsMessage<Error>(HasSubstr("deleted by ada")));
    EXPECT_TRUE(recounts(1) && recounts(4));
    EXPECT_LE(replay(first_pulse_of(run + 1)).value().value, 50 * 7);
  }
  EXPECT_FALSE(has_events(0, 9 * 7, 41 * 7) || has_events(1, 9 * 7, 41 * 7));
  EXPECT_TRUE(calm(0s));
}

TEST_F(ArchiverTest, AReaderOfADeletedRunIsToldSo) {
  for (const size_t windows : {9, 40, 9}) story.run(windows);
  commit();
  ASSERT_TRUE(trimmed());
  ASSERT_TRUE(give(order_to_delete(2)).done);
  world.kill(kArchivers[1]);
  const auto fate = [&](std::variant<Offset, Pulse> from) {
    std::string told;
    const auto client =
        log::make_client(world.add_client(fmt::format("r{}", from.index())), logs.roster());
    const auto reader = client->read(
        {.stream = kBank, .from = from, .on_gone = [&](const std::string& why) { told = why; }},
        [](const log::Delivery&) {});
    world.run_for(1s);
    return told;
  };
  EXPECT_THAT(fate(Offset{}), HasSubstr("deleted or lost"));
  EXPECT_THAT(fate(first_pulse_of(2) + 100), HasSubstr("deleted or lost"));
}

void strike(Site& site) {
  sim::World& world = site.world;
  const size_t victim = world.below(3);
  switch (world.below(7)) {
    case 0:
      return site.restart_with(victim, site.disks.at(victim)->after_power_cut(world.random()()));
    case 1:
      return site.restart_all();
    case 2:
      return world.set_paused(kArchivers[victim], true);
    case 3:
      return world.cut(std::array{"etcd", "log-0", "archiver-1"}.at(world.below(3)), kArchivers[0]);
    case 4:
      return world.kill(site.logs.address(victim));
    case 5:
      site.faults.at(victim).fail_sync = true;
      return;
    default:
      site.faults.at(victim).full = true;
  }
}

TEST(ArchiverStorm, LosesNothingWhateverStrikes) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    ASSERT_TRUE(site.archive_runs({30}));
    const Deletion order = site.order_to_delete(1);
    // One disk at a time is lost, and the faults go on during its repair.
    const size_t unlucky = site.world.below(3);
    for (int round = 0; round < 12; ++round) {
      site.story.run(1 + site.world.below(6));
      site.commit();
      // Half of the orders are not waited for, so that faults strike a deletion under way.
      for (size_t keeper = 0; round == 2 && keeper < 2; ++keeper) {
        const bool waits = seed % 2 == 0;
        ASSERT_TRUE(site.give(order, keeper, waits ? 300 : 1).done || !waits);
      }
      if (site.world.below(4) == 0) site.restart_with(unlucky, Site::empty_disk());
      site.world.run_for(site.world.between(0s, 2s));
      strike(site);
      site.world.run_for(site.world.between(0s, round % 4 == 3 ? 25s : 4s));
      site.faults = {};
      site.world.heal();
    }
    ASSERT_TRUE(site.trimmed());
    // One that has just woken has yet to hear what it missed.
    site.world.run_for(2s);
    EXPECT_TRUE(site.calm());
    for (RunId run = 2; run <= 13; ++run) ASSERT_TRUE(site.recounts(run)) << run;
    EXPECT_EQ(site.replay(Offset{30 * 7}), Offset{30 * 7});
    for (size_t archiver = 0; archiver < 3; ++archiver) {
      EXPECT_FALSE(site.has_events(archiver, 0, 30 * 7)) << archiver;
    }
  }
}

// An archiver opens its directory again as soon as `life` has gone, while another thread may still
// be closing the rest.
TEST(AnArchivesDirectory, LivesUntilItsLockIsGivenUp) {
  struct LockingDisk : sim::MemoryFileSystem {
    std::shared_ptr<void> lock(const Path& /*directory*/) override {
      return {nullptr, [this](void* /*nothing*/) { alive_at_unlock = !life.expired(); }};
    }
    std::weak_ptr<void> life;
    bool alive_at_unlock = false;
  };
  const auto disk = std::make_shared<LockingDisk>();
  std::shared_ptr<Directory> directory = open_directory(disk, "archive", {}, {});
  disk->life = directory->life;
  directory.reset();
  EXPECT_TRUE(disk->alive_at_unlock);
  EXPECT_TRUE(disk->life.expired());
}

}  // namespace
}  // namespace halvard::archive
