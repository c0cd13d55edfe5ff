// Pieces go on being archived and released while hosts are lost for good, or have no room.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "pieces/site.hpp"

namespace halvard::pieces {
namespace {

class LastingLosses : public testing::Test {
 protected:
  static constexpr size_t kBatches = 1600;

  void SetUp() override { spdlog::set_level(spdlog::level::off); }

  void expect_all_saved() {
    world.run_for(started + Site::kPeriod * kBatches - world.now());
    EXPECT_TRUE(world.run_until([&] { return site.journals_are_empty(); }, 60s));
    EXPECT_EQ(site.acknowledged(), kBatches);
    EXPECT_GE(site.fewest_copies(), 2U);
  }

  void expect_all_read_again() {
    world.kill(Site::kReader);
    world.restart(Site::kReader);
    EXPECT_TRUE(world.run_until([&] { return site.is_counted(); }, 60s));
    EXPECT_EQ(site.violations(), std::vector<std::string>());
  }

  Site site{1, 7, kBatches};
  sim::World& world = site.world();
  Instant started = world.now();
  std::vector<Address> planned = site.logs().roster().keepers.at(site.stream() + "/stripe-00");
};

TEST_F(LastingLosses, AStripeOutlastsItsThreePlannedArchivers) {
  const std::vector<Address>& all = site.logs().roster().archivers;
  for (const Address& archiver : planned) {
    world.run_for(20s);
    site.lose_archive(static_cast<size_t>(std::ranges::find(all, archiver) - all.begin()));
    world.kill(archiver, true);
  }
  expect_all_saved();
  expect_all_read_again();
}

TEST_F(LastingLosses, LogNodesCallOnOthersIfAllOfAStripesArchiversGoAtOnce) {
  world.run_for(5s);
  for (const Address& archiver : planned) world.kill(archiver, true);
  expect_all_saved();
}

TEST_F(LastingLosses, PiecesPassFullArchivers) {
  world.run_for(5s);
  site.archive_limit_bytes = 1;
  for (const Address& archiver : planned) {
    world.kill(archiver);
    world.restart(archiver);
  }
  expect_all_saved();
  expect_all_read_again();
}

}  // namespace
}  // namespace halvard::pieces
