// What is put off while a source has a backlog, and that all of it is made up for.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "pieces/site.hpp"
#include "storage/pieces/backlog_watch.hpp"
#include "storage/pieces/flight_window.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {
namespace {

/// Three hosts, 5 s into a run of 8 s.
struct Trial {
  explicit Trial(bool backlog, uint64_t disk_bytes = sim::Disk().size_bytes,
                 uint32_t copies = kQuorum)
      : site(1, 3, 160, 1, copies) {
    spdlog::set_level(spdlog::level::off);
    for (size_t host = 0; host < site.logs().size(); ++host) {
      site.logs().disk(host).size_bytes = disk_bytes;
    }
    if (backlog) site.logs().always_backlog();
    for (const char* ingest : {"sim/ingest-0", "sim/ingest-1"}) site.world().kill(ingest);
    site.world().heal();
    site.world().run_for(5s);
  }

  double received_bytes() {
    double bytes = 0;
    for (size_t host = 0; host < site.logs().size(); ++host) {
      bytes += site.logs().report(host).metrics.at("pieces_received_bytes_total");
    }
    return bytes;
  }

  /// Counts the pieces that archivers ask for in the next second.
  size_t archivers_fetches() {
    const auto count = std::make_shared<size_t>();
    for (const Address& archiver : site.logs().roster().archivers) {
      site.world().tamper(archiver, [count](const Message& message) {
        *count += message.type == Fetch::kType ? 1 : 0;
      });
    }
    site.world().run_for(1s);
    return *count;
  }

  void expect_all_counted_and_archived() {
    EXPECT_TRUE(site.world().run_until([&] { return site.is_counted(); }, 10s));
    EXPECT_TRUE(site.world().run_until([&] { return site.journals_are_empty(); }, 20s));
    EXPECT_GE(site.fewest_copies(), kQuorum);
    EXPECT_EQ(site.violations(), std::vector<std::string>{});
  }

  Site site;
};

TEST(ABacklog, IsSavedTwiceWhileTheArchiveSlowsDownAndDoesNotStop) {
  Trial live(false, sim::Disk().size_bytes, kCopies);
  Trial backlog(true, sim::Disk().size_bytes, kCopies);
  EXPECT_NEAR(backlog.received_bytes() / live.received_bytes(), 2.0 / 3, 0.05);
  EXPECT_EQ(backlog.site.fewest_copies(), kQuorum);
  const size_t fetches = backlog.archivers_fetches();
  EXPECT_GT(fetches, 0U);
  EXPECT_LT(fetches, live.archivers_fetches() / 4);
  backlog.expect_all_counted_and_archived();
}

TEST(ABacklog, DoesNotSlowTheArchiveOnceTheLogIsHalfFull) {
  EXPECT_GE(Trial(true, 1000).archivers_fetches(), Trial(false).archivers_fetches() * 9 / 10);
}

TEST(ABacklog, GoesToTheThirdHostWhileOneOfItsTwoIsPaused) {
  Trial trial(true);
  Site& site = trial.site;
  const size_t before = site.acknowledged();
  site.world().set_paused(site.layout().stripes[0].keepers[1], true);
  site.world().run_for(500ms);
  EXPECT_GE(site.acknowledged(), before + 7);
  site.world().heal();
  trial.expect_all_counted_and_archived();
}

TEST(ABacklog, OutlivesOneOfItsTwoHostsDisks) {
  Trial trial(true);
  trial.site.replace_disks(0, {});
  trial.site.world().heal();
  EXPECT_TRUE(trial.site.world().run_until([&] { return trial.site.is_counted(); }, 10s));
  EXPECT_TRUE(trial.site.world().run_until([&] { return trial.site.is_clean(); }, 30s));
  trial.expect_all_counted_and_archived();
}

void expect_backlog_worked_off_behind_slow_syncs(uint64_t seed) {
  SCOPED_TRACE(seed);
  spdlog::set_level(spdlog::level::off);
  Site site(seed, 3, 1200);
  site.world().set_paused(site.source(), true);
  site.world().run_for(20s);
  for (size_t host = 0; host < site.logs().size(); ++host) site.logs().disk(host).slowness = 1s;
  site.world().set_paused(site.source(), false);
  site.world().run_for(900ms);
  ASSERT_EQ(site.acknowledged(), 0U) << "no backlog waits for a slow sync";
  site.world().run_for(20s - 900ms);
  // Of the 800 that are due.
  EXPECT_GT(site.acknowledged(), 700U);
  EXPECT_EQ(site.violations(), std::vector<std::string>{});
}

TEST(ABacklog, IsWorkedOffThoughEachSyncTakesLong) {
  for (uint64_t seed = 1; seed <= 8; ++seed) expect_backlog_worked_off_behind_slow_syncs(seed);
}

TEST(ABacklog, LastsWhileItShrinksAndEndsOnceItStandsStill) {
  constexpr size_t kBeginsAbove = 64;
  BacklogWatch watch;
  Instant now = Instant() + 60s;
  EXPECT_FALSE(watch.has_backlog(kBeginsAbove, kBeginsAbove, now));
  for (size_t waiting = kBeginsAbove + 1; waiting >= 10; --waiting) {
    EXPECT_TRUE(watch.has_backlog(waiting, kBeginsAbove, now += 1s)) << waiting;
  }
  EXPECT_TRUE(watch.has_backlog(10, kBeginsAbove, now += 1s));
  EXPECT_FALSE(watch.has_backlog(10, kBeginsAbove, now += 1s));
  EXPECT_FALSE(watch.has_backlog(9, kBeginsAbove, now += 1s));
}

TEST(ABacklog, LacksBandwidthUnlessItStandsStillWhileThePortsMostlyHaveRoom) {
  BacklogWatch watch;
  Instant now{1s};
  size_t waiting = 1000;
  const auto after_three_seconds = [&](int change, int full_of_ten) {
    for (int batch = 0; batch < 300; ++batch) {
      watch.has_backlog(waiting += change, 64, now += 10ms);
      watch.note_ports(batch % 10 < full_of_ten, waiting, now);
    }
    return watch.lacks_bandwidth(now);
  };
  EXPECT_TRUE(after_three_seconds(1, 9));
  EXPECT_TRUE(after_three_seconds(-1, 1));
  EXPECT_FALSE(after_three_seconds(-1, 0));
  EXPECT_FALSE(after_three_seconds(1, 1));
  EXPECT_FALSE(after_three_seconds(-2, 10));
  EXPECT_TRUE(after_three_seconds(2, 10));
}

TEST(AFlightWindow, StaysSmallWhereMoreOnlyQueue) {
  FlightWindow window;
  Instant now;
  size_t sum = 0;
  for (int round = 0; round < 100; ++round) {
    const size_t batches = window.batches();
    const Instant offered_at = std::exchange(now, now + 10ms * batches);
    for (size_t batch = 0; batch < batches; ++batch) window.observe(offered_at, now, 1000);
    EXPECT_LE(batches, 2 * FlightWindow::kLeast);
    sum += batches;
  }
  EXPECT_LT(sum, 115 * FlightWindow::kLeast);
}

}  // namespace
}  // namespace halvard::pieces
