// Pieces that wait in the log for a full archive, while the records that list them have left it.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "pieces/site.hpp"
#include "storage/archive/messages.hpp"

namespace halvard::pieces {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Unarchived : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    site.archive_limit_bytes = 1;
    site.chunk_limits.entries = 10;
    restart_archivers();
    world.run_for(25s);
    ASSERT_EQ(site.acknowledged(), 300U);
    ASSERT_THAT(problems(0), Contains(HasSubstr("The archive is full")));
  }

  void restart_archivers() {
    for (const Address& archiver : archivers) world.kill(archiver);
    for (const Address& archiver : archivers) world.restart(archiver);
  }
  std::vector<std::string> problems(size_t archiver) {
    return world.find<Role>(archivers.at(archiver))->report().problems;
  }

  Site site{1, 3, 300};
  sim::World& world = site.world();
  std::vector<Address> archivers = site.logs().roster().archivers;
};

TEST_F(Unarchived, DeletingLaterEventsReleasesNoEarlierPiece) {
  const PulseRange deleted{Pulse{1100}, Pulse{1280}};
  const auto link = world.add_client("operator").dial(archivers[0]);
  bool done = false;
  link->on_message = [&](const Message& message) {
    done = decode<archive::DeleteReply>(message.body).value().done;
  };
  for (int turn = 0; turn < 5; ++turn, world.run_for(1s)) {
    link->send(archive::DeleteRequest{"sim", {{kNoRun, deleted.begin, deleted.end, "ada"}}});
  }
  ASSERT_TRUE(done);
  site.archive_limit_bytes = 0;
  restart_archivers();
  ASSERT_TRUE(world.run_until([&] { return site.journals_are_empty(); }, 30s));
  world.run_for(3s);
  EXPECT_GE(site.fewest_copies(deleted), 2U);
  EXPECT_TRUE(site.is_clean()) << "deleted pieces are not lost ones";
}

TEST_F(Unarchived, ARestartedArchiverFindsTheRecordsOnItsOwnDisk) {
  world.kill(archivers[1]);
  world.kill(archivers[0]);
  world.restart(archivers[0]);
  world.run_for(5s);
  EXPECT_THAT(problems(0), testing::Not(Contains(HasSubstr("has not heard from the log nodes"))));
  EXPECT_THAT(problems(0), Contains(HasSubstr("The archive is full")));
}

// Only a piece that is listed can be archived, and so make room.
TEST(Unlisted, PiecesThatHaveFilledTheLogAreStillListed) {
  spdlog::set_level(spdlog::level::off);
  Site site(1, 3, 60);
  sim::World& world = site.world();
  world.run_for(1s);
  const std::vector<Address> ingests = site.ingests();
  for (const Address& ingest : ingests) world.set_paused(ingest, true);
  world.run_for(3s);
  const size_t listed = site.acknowledged();
  ASSERT_LT(listed, 30U);
  for (size_t host = 0; host < 3; ++host) site.logs().disk(host).space = store::Space::kReserve;
  for (const Address& ingest : ingests) {
    world.kill(ingest);
    world.restart(ingest);
  }
  world.run_for(10s);
  ASSERT_GT(site.acknowledged(), listed + 2) << listed;
  for (size_t host = 0; host < 3; ++host) site.logs().disk(host).space = store::Space::kPlenty;
  EXPECT_TRUE(world.run_until([&] { return site.acknowledged() == 60; }, 20s));
  EXPECT_TRUE(world.run_until([&] { return site.journals_are_empty(); }, 20s));
}

}  // namespace
}  // namespace halvard::pieces
