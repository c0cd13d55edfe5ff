// Work that has fallen behind must catch up, and must not make more work.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "formats/tree_messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using Kind = Command::Kind;
using testing::IsEmpty;

class AScanOfShortRuns : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start());
  }

  void TearDown() override {
    EXPECT_TRUE(cluster.finish(60s));
    EXPECT_THAT(cluster.verdict(), IsEmpty());
  }

  void scan(size_t runs) {
    for (size_t run = 0; run < runs; ++run) {
      cluster.command({.kind = Kind::kStartRun});
      world.run_for(150ms);
      cluster.command({.kind = Kind::kStopRun});
      world.run_for(50ms);
    }
  }

  void pause(const std::string& role) {
    for (const Address& process : cluster.processes().at(role)) world.set_paused(process, true);
  }

  Cluster cluster{seeds_with(true, 1).front(), size_t{60} * 14};
  sim::World& world = cluster.world();
};

TEST_F(AScanOfShortRuns, IsAuditedFromWhatTheWorkersKeptWhileTheRootsWereAway) {
  scan(5);
  world.set_etcd_up(false);
  pause("root");
  scan(25);
  world.heal();
  scan(15);
  EXPECT_GE(cluster.retired().size(), 40);
  // Stand-ins may have taken a few windows from their homes.
  EXPECT_LE(cluster.metric("node", "replayed_windows_total"), 20);
}

TEST_F(AScanOfShortRuns, CatchesUpWithItsAuditsThoughTheWorkersLostTheirTotals) {
  // No sum is answered, so the runs finish and wait for their audits.
  for (const Address& root : cluster.processes().at("root")) {
    world.tamper(root, [](Message& message) {
      if (message.type == tree::SumRequest::kType) message.type = tree::Working::kType;
    });
  }
  scan(35);
  ASSERT_THAT(cluster.retired(), IsEmpty());
  for (const Address& root : cluster.processes().at("root")) world.tamper(root, {});
  for (const Address& worker : cluster.processes().at("worker")) world.kill(worker);
  world.heal();
  scan(25);
  EXPECT_GE(cluster.retired().size(), 55);
}

TEST(ALeaderWithoutEtcd, GivesWayToARootThatCanCatalogueItsRuns) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(seeds_with(true, 1).front(), size_t{60} * 15);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  cluster.command({.kind = Kind::kStartRun});
  world.run_for(1s);
  // A leader opens the catalogue when it begins, and again after another editor has had it.
  world.cut(cluster.leader().value(), "etcd");
  Env& env = world.add_client("editor");
  const auto log = log::make_client(env, cluster.logs().roster());
  catalogue::Editor editor(env, *log, cluster.instrument());
  const Pending editing = editor.find_newest([](RunId /*newest*/) {});
  ASSERT_TRUE(world.run_until([&] { return !editing.waiting(); }, 2s));
  cluster.command({.kind = Kind::kStopRun});
  EXPECT_TRUE(world.run_until([&] { return !cluster.retired().empty(); }, 10s));
  world.heal();
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

}  // namespace
}  // namespace halvard::system
