#include "storage/pieces/third_copies.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "pieces/site.hpp"
#include "storage/log/placement.hpp"

namespace halvard::pieces {
namespace {

constexpr size_t kPlayed = 100;
constexpr Duration kCopiedBy = ThirdCopies::kOverdueAfter + 3 * ThirdCopies::kOfferInterval;

/// Six hosts, and a source that plays for 5 s.
class OverduePiece : public testing::Test {
 protected:
  OverduePiece() { spdlog::set_level(spdlog::level::off); }

  void play() {
    ASSERT_TRUE(world.run_until([&] { return site.acknowledged() == kPlayed; }, 10s));
  }
  void play_with_full_archives() {
    site.archive_limit_bytes = 1;
    restart_archivers();
    play();
    ASSERT_EQ(site.fewest_copies(), kQuorum);
  }
  void restart_archivers() {
    for (const Address& archiver : site.logs().roster().archivers) {
      world.kill(archiver);
      world.restart(archiver);
    }
  }
  void lose_disks(size_t host) {
    site.replace_disks(host, {});
    for (const Address& process : site.processes_on(host)) world.restart(process);
  }
  double copied() {
    double pieces = 0;
    for (size_t host = 0; host < site.logs().size(); ++host)
      pieces += site.logs().report(host).metrics.at("pieces_copied_late_total");
    return pieces;
  }

  Site site{1, 6, kPlayed};
  sim::World& world = site.world();
};

TEST_F(OverduePiece, ThereIsNoneWhileTheArchivesKeepUp) {
  play();
  world.run_for(kCopiedBy);
  EXPECT_EQ(copied(), 0);
}

TEST_F(OverduePiece, GetsAThirdCopyOnceAndLosesItWhenTheArchivesHaveIt) {
  play_with_full_archives();
  world.run_for(ThirdCopies::kOverdueAfter - 6s);
  EXPECT_EQ(copied(), 0);
  world.run_for(12s);
  EXPECT_EQ(site.fewest_copies(), kCopies);
  const double once = copied();
  EXPECT_LE(once, kPlayed * site.layout().stripes.size());
  world.run_for(kCopiedBy);
  EXPECT_EQ(copied(), once);

  site.archive_limit_bytes = 0;
  restart_archivers();
  EXPECT_TRUE(world.run_until([&] { return site.journals_are_empty(); }, 30s));
  world.run_for(kCopiedBy);
  EXPECT_TRUE(site.journals_are_empty());
}

TEST_F(OverduePiece, GetsOneThoughNoArchiverRuns) {
  for (const Address& archiver : site.logs().roster().archivers) world.kill(archiver);
  play();
  world.run_for(kCopiedBy);
  EXPECT_EQ(site.fewest_copies(), kCopies);
}

TEST_F(OverduePiece, IsCopiedAgainToAKeeperThatHasLostIt) {
  play_with_full_archives();
  world.run_for(kCopiedBy);
  lose_disks(1);
  ASSERT_EQ(site.fewest_copies(), kQuorum);
  world.run_for(10s);
  EXPECT_EQ(site.fewest_copies(), kCopies);
}

TEST_F(OverduePiece, IsReadAndArchivedFromItsThirdCopy) {
  play_with_full_archives();
  world.run_for(kCopiedBy);
  // They keep a stripe, and at most one of them has the records.
  const auto& first = log::first_nodes(site.logs().roster(), site.stream());
  const size_t host = (std::ranges::max(first) + 1) % site.logs().size();
  world.kill(Site::kReader);
  for (const size_t lost : {host, (host + 1) % site.logs().size()}) lose_disks(lost);
  site.archive_limit_bytes = 0;
  restart_archivers();
  world.restart(Site::kReader);
  world.run_for(1ms);
  EXPECT_TRUE(world.run_until([&] { return site.is_counted(); }, 30s));
  EXPECT_TRUE(world.run_until([&] { return site.journals_are_empty(); }, 60s));
  EXPECT_GE(site.fewest_copies(), kQuorum);
  EXPECT_EQ(site.violations(), std::vector<std::string>{});
}

}  // namespace
}  // namespace halvard::pieces
