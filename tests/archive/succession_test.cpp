// With more archivers than a stream's planned three, any of them takes over.

#include "storage/archive/succession.hpp"
#include "archive/site.hpp"

namespace halvard::archive {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

class ManyArchivers : public testing::Test, public Site {
 protected:
  explicit ManyArchivers(std::vector<uint64_t> racks = {0, 1, 2, 0, 1, 2, 0, 1, 2})
      : Site(1, std::move(racks)) {}

  log::Ranges held(size_t archiver) {
    return StreamFiles(disks[archiver], stream_directory("archive", kBank), FileSystem::Mode::kRead,
                       {})
        .held();
  }

  /// The live archivers that have that entry of the bank.
  std::vector<size_t> holders(size_t entry) {
    std::vector<size_t> found;
    for (size_t one = 0; one < archivers.size(); ++one) {
      if (world.find<Role>(archivers[one]) != nullptr && log::contains(held(one), Offset{entry}))
        found.push_back(one);
    }
    return found;
  }
  std::vector<size_t> holders_of_newest() { return holders(story.streams[kBank].size() - 1); }

  bool recounts_without_any_rack(RunId id) {
    for (size_t rack = 0; rack < 3; ++rack) {
      std::vector<size_t> others;
      for (size_t one = 0; one < archivers.size(); ++one) {
        if (one % 3 != rack) others.push_back(one);
      }
      if (!recounts_from(id, others)) return false;
    }
    return true;
  }

  void lose(size_t archiver) {
    world.kill(archivers[archiver], true);
    disks[archiver] = empty_disk();
  }

  void set_limit(size_t archiver, uint64_t bytes) {
    limit_bytes = bytes;
    restart_with(archiver, disks[archiver]);
    limit_bytes = 0;
  }

  /// The archivers of that rack still hear each other and the log.
  void cut_off_rack(size_t rack) {
    for (size_t inside = rack; inside < archivers.size(); inside += 3) {
      for (size_t outside = 0; outside < archivers.size(); ++outside) {
        if (outside % 3 == rack) continue;
        world.cut(archivers[inside], archivers[outside]);
        world.cut(archivers[outside], archivers[inside]);
      }
    }
  }
};

TEST_F(ManyArchivers, HoldersAreLostInTurnAndTheLogGoesOnBeingTrimmed) {
  ASSERT_TRUE(archive_runs({10}));
  for (int loss = 1; loss <= 5; ++loss) {
    lose(holders(0).front());
    ASSERT_TRUE(archive_runs({5}) && calm()) << loss;
    const std::vector<size_t> now = holders(0);
    ASSERT_EQ(now.size(), 2U) << loss;
    EXPECT_NE(now[0] % 3, now[1] % 3);
    EXPECT_TRUE(recounts_without_any_rack(1));
  }
  EXPECT_EQ(replay(Offset{}), Offset{});
}

TEST_F(ManyArchivers, OnlyTheFirstReaderWaitsForLostArchivers) {
  ASSERT_TRUE(archive_runs({2}));
  for (const size_t planned : {0, 1, 2}) {
    lose(planned);
    ASSERT_TRUE(archive_runs({2}) && calm());
  }
  log::Roster roster = logs.roster();
  roster.keepers[kBank] = ranking;
  const auto client = log::make_client(world.add_client("reader"), roster);
  const Instant began = world.now();
  for (int readers = 0; readers < 10; ++readers) {
    bool served = false;
    const auto reader = client->read({kBank, Offset{}}, [&](const auto&) { served = true; });
    ASSERT_TRUE(world.run_until([&] { return served; }, 10s));
  }
  EXPECT_LT(to_seconds(world.now() - began), 3);
}

TEST_F(ManyArchivers, CopiesGoHomeWhenTheKeepersReturnEmpty) {
  ASSERT_TRUE(archive_runs({10}));
  for (const size_t planned : {0, 1, 2}) {
    lose(planned);
    ASSERT_TRUE(archive_runs({2}) && calm());
  }
  world.heal();
  world.run_for(40s);
  EXPECT_TRUE(calm(0s));
  EXPECT_TRUE(recounts(1) && recounts(4));
  for (size_t other = 2; other < archivers.size(); ++other) {
    EXPECT_THAT(disks[other]->find(".entries"), testing::IsEmpty()) << other;
    EXPECT_EQ(report(other).metrics.contains("archive_missing_entries"), other == 2)
        << "only the spare still has a part in a stream";
  }
}

TEST_F(ManyArchivers, StandInsFindEachOtherAgainAfterAFullStop) {
  ASSERT_TRUE(archive_runs({10}));
  for (const size_t planned : {0, 1, 2}) {
    lose(planned);
    ASSERT_TRUE(archive_runs({2}) && calm());
  }
  const std::vector<size_t> before = holders(0);
  for (size_t other = 3; other < archivers.size(); ++other) restart_with(other, disks[other]);
  ASSERT_TRUE(archive_runs({2}));
  world.run_for(20s);
  EXPECT_TRUE(calm(0s));
  EXPECT_EQ(holders(0), before);
  EXPECT_EQ(holders_of_newest(), before);
}

TEST_F(ManyArchivers, OthersTakeTheNewEntriesOfFullKeepersAndLeaveThemTheOld) {
  ASSERT_TRUE(archive_runs({10}));
  for (const size_t planned : {0, 1, 2}) set_limit(planned, 1);
  ASSERT_TRUE(archive_runs({10}));
  world.run_for(15s);
  EXPECT_THAT(holders(0), testing::ElementsAre(0, 1));
  EXPECT_THAT(holders_of_newest(), testing::ElementsAre(testing::Gt(2), testing::Gt(2)));
  EXPECT_THAT(problems(0), testing::ElementsAre(HasSubstr("no room left")));
  EXPECT_EQ(replay(Offset{}), Offset{});

  for (const size_t planned : {0, 1, 2}) set_limit(planned, 0);
  world.run_for(30s);
  EXPECT_TRUE(calm(0s));
  EXPECT_THAT(holders_of_newest(), testing::ElementsAre(0, 1));
  EXPECT_TRUE(recounts(2));
}

TEST_F(ManyArchivers, WhatAFullKeeperHoldsAloneIsCopied) {
  ASSERT_TRUE(archive_runs({10}));
  set_limit(0, 1);
  set_limit(2, 1);
  lose(1);
  world.run_for(40s);
  EXPECT_THAT(holders(0), Contains(testing::AnyOf(4, 5, 7, 8)));
}

TEST_F(ManyArchivers, ADeletionReachesThoseThatTakeOverLater) {
  ASSERT_TRUE(archive_runs({9, 40, 9}));
  const Deletion order = order_to_delete(2);
  world.kill(archivers[1]);
  ASSERT_TRUE(give(order).done);
  for (const size_t planned : {2, 0}) {
    world.run_for(40s);
    lose(planned);
  }
  world.run_for(40s);
  world.restart(archivers[1]);
  world.run_for(40s);
  EXPECT_TRUE(calm(0s));
  for (size_t one = 0; one < archivers.size(); ++one) {
    EXPECT_FALSE(has_events(one, 9 * 7, 40 * 7)) << one;
  }
  EXPECT_TRUE(recounts(1, 1) && recounts(3, 1));
}

TEST_F(ManyArchivers, TheLogKeepsWhatOnlyOneRackHas) {
  for (const size_t other : {1, 2, 4, 5, 7, 8}) world.kill(archivers[other]);
  story.run(10);
  commit();
  logs.disk(0).space = store::Space::kReserve;
  world.run_for(60s);
  EXPECT_EQ(holders(0).size(), 2U);
  EXPECT_EQ(bank_entries_in_log(), 10 * 7);
  world.restart(archivers[8]);
  EXPECT_TRUE(trimmed());
}

TEST_F(ManyArchivers, ARackThatIsCutOffGivesNoAdviceToWriteOff) {
  ASSERT_TRUE(archive_runs({10}));
  cut_off_rack(2);
  world.run_for(40s);
  EXPECT_THAT(problems(2), Contains(HasSubstr("They may be safe")));
  for (size_t one = 0; one < archivers.size(); ++one) {
    EXPECT_THAT(problems(one), Each(Not(HasSubstr("write-off")))) << one;
  }
  world.heal();
  EXPECT_TRUE(calm());
}

TEST_F(ManyArchivers, TheAdviceToWriteOffComesOnceEveryArchiverHasAnswered) {
  ASSERT_TRUE(archive_runs({10}));
  world.kill(archivers[8]);
  for (const size_t keeper : {0, 1}) restart_with(keeper, empty_disk());
  world.run_for(15s);
  EXPECT_THAT(problems(), Contains(HasSubstr("no word from archiver-8.")));
  world.restart(archivers[8]);
  world.run_for(5s);
  EXPECT_THAT(problems(), Contains(HasSubstr("halvard archive write-off")));
}

class TwoRacks : public ManyArchivers {
 protected:
  TwoRacks() : ManyArchivers({0, 1, 0, 1, 0, 1}) {}
};

TEST_F(TwoRacks, OneGoesOnAloneAndTheOtherGetsItsCopiesBack) {
  ASSERT_TRUE(archive_runs({5}));
  for (const size_t other : {1, 3, 5}) lose(other);
  ASSERT_TRUE(archive_runs({5}));
  world.restart(archivers[5]);
  world.run_for(30s);
  EXPECT_TRUE(recounts(1, 5) && recounts(2, 5));
}

TEST(Succession, ALostHostBringsFewArchiversIntoAStream) {
  std::vector<uint64_t> racks;
  while (racks.size() < Site::kMostArchivers) racks.push_back(racks.size() % 4);
  Site site(1, racks);
  ASSERT_TRUE(site.archive_runs({5}));
  const auto taking_part = [&] {
    return std::ranges::count_if(site.archivers, [&](const Address& archiver) {
      return site.world.find<Role>(archiver)->report().metrics.contains("archive_missing_entries");
    });
  };
  site.world.run_for(30s);
  EXPECT_EQ(taking_part(), 3);
  site.world.cut(site.archivers[0], "*");
  site.world.run_for(60s);
  EXPECT_LE(taking_part(), 3 + std::ssize(streams_of(site.instrument)));
}

TEST(Succession, TheTakersSpanTwoRacksWheneverTwoRacksHaveRoom) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    log::Roster roster;
    const uint64_t racks = 2 + random() % 4;
    for (uint64_t host = 0; host < 12; ++host) {
      const Address& archiver = roster.archivers.emplace_back(fmt::format("archiver-{}", host));
      roster.archiver_sites[archiver] = {random() % racks, host};
      if (random() % 8 == 0) roster.retired_archivers.insert(archiver);
    }
    const Succession succession(roster, fmt::format("one/stream{}", trial));
    Succession::Able able;
    std::set<uint64_t> with_room;
    for (size_t rank = 0; rank < succession.size(); ++rank) {
      if (random() % 3 != 0) continue;
      able[rank] = static_cast<Room>(random() % 3);
      if (able[rank] != Room::kNone && !succession.is_retired(rank))
        with_room.insert(succession.site(rank).rack);
    }
    const std::vector<size_t> chosen = succession.choose(able);
    for (const size_t rank : chosen) EXPECT_FALSE(succession.is_retired(rank));
    if (with_room.size() < 2) continue;
    ASSERT_GE(chosen.size(), 2U);
    EXPECT_NE(succession.site(chosen[0]).rack, succession.site(chosen[1]).rack);
    EXPECT_TRUE(able[chosen[0]] != Room::kNone && able[chosen[1]] != Room::kNone);
  }
}

}  // namespace
}  // namespace halvard::archive
