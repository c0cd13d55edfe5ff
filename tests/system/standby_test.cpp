// What a standby that prepares every frame gains, and when it leaves the leader alone.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "formats/tree_messages.hpp"
#include "system/cost.hpp"

namespace halvard::system {
namespace {

class AStandby : public testing::Test {
 protected:
  /// Leaves the roots `settling` to learn the usual delays.
  void start(uint64_t seed, size_t seconds, Duration settling) {
    spdlog::set_level(spdlog::level::off);
    cluster.emplace(seed, 60 * seconds);
    ASSERT_TRUE(cluster->start());
    cluster->command({.kind = Command::Kind::kStartRun});
    world().run_for(settling);
    leader = cluster->leader().value();
    const std::vector<Address>& roots = cluster->processes().at("root");
    standby = roots.at(roots.at(0) == leader ? 1 : 0);
  }

  sim::World& world() { return cluster->world(); }
  double takeovers() { return cluster->roots_metric("takeovers_total") - 1; }
  double metric(const std::string& name) {
    return world().find<Role>(standby)->report().metrics.at(name);
  }

  void cut_the_leader_from(const std::string& role) {
    for (const Address& other : cluster->processes().at(role)) world().cut(other, leader);
  }

  std::optional<Cluster> cluster;
  Address leader;
  Address standby;
};

TEST_F(AStandby, ReplacesALostLeaderWithin75Milliseconds) {
  for (const uint64_t seed : seeds_with(true, 6)) {
    start(seed, 5, 3s);
    const Instant since = world().now();
    world().run_for(world().between(0ms, 100ms));
    seed % 3 == 0 ? world().kill(leader) : world().set_paused(leader, true);
    world().run_for(1s);
    EXPECT_EQ(metric("takeovers_total"), 1);
    world().heal();
    EXPECT_LE(to_seconds(cost_of(*cluster, since).longest_wait), 0.075) << "seed " << seed;
  }
}

TEST_F(AStandby, SavesThePublishedFrameOfALostLeaderWithoutAskingTheTree) {
  start(seeds_with(true, 1).front(), 4, 2s);
  size_t subscriptions = 0;
  world().tamper(standby, [&](const Message& message) {
    subscriptions += message.type == tree::Subscribe::kType ? 1 : 0;
  });
  const auto has_unsaved = [&] {
    return world().find<Role>(leader)->report().metrics.at("unsaved_frames") > 0;
  };
  ASSERT_TRUE(world().run_until(has_unsaved, 1s));
  world().set_paused(leader, true);
  world().run_for(1s);
  EXPECT_EQ(metric("inherited_frames_total"), 1);
  EXPECT_EQ(metric("refolded_frames_total"), 0);
  EXPECT_EQ(subscriptions, 0);
  world().heal();
  cost_of(*cluster);
}

TEST_F(AStandby, TakesTheLeadFromASlowLeaderAndKeepsIt) {
  for (const uint64_t seed : seeds_with(true, 2)) {
    start(seed, 8, 1s);
    world().set_slow(leader, 120ms);
    world().run_for(2s);
    EXPECT_EQ(cluster->leader(), standby) << "seed " << seed;
    const Instant since = world().now();
    world().run_for(5s);
    EXPECT_EQ(takeovers(), 1) << "seed " << seed;
    world().heal();
    EXPECT_LE(to_seconds(cost_of(*cluster, since).longest_wait), 0.05) << "seed " << seed;
  }
}

TEST_F(AStandby, LeavesTheLeaderAloneWhileEveryProcessIsSlow) {
  for (const uint64_t seed : seeds_with(true, 3)) {
    start(seed, 6, {});
    for (const auto& [role, addresses] : cluster->processes()) {
      for (const Address& address : addresses) world().set_slow(address, 30ms);
    }
    world().run_for(6s);
    EXPECT_EQ(takeovers(), 0) << "seed " << seed;
    world().heal();
    EXPECT_GT(cost_of(*cluster).longest_wait, 100ms);
  }
}

TEST_F(AStandby, LeavesTheLeaderAloneAfterBothWereStopped) {
  start(seeds_with(true, 1).front(), 5, 3s);
  for (const Address& root : {leader, standby}) world().set_paused(root, true);
  world().run_for(500ms);
  world().set_paused(standby, false);
  world().run_for(10ms);
  world().heal();
  EXPECT_GT(cost_of(*cluster).longest_wait, 400ms);
  EXPECT_EQ(takeovers(), 0);
}

// Each subscription has a node read the whole backlog again.
TEST_F(AStandby, DoesNotKeepSubscribingWhileSomeSharesAreBehind) {
  start(seeds_with(false, 1).front(), 8, 1s);
  size_t subscriptions = 0;
  world().tamper(standby, [&](const Message& message) {
    if (message.type == tree::Subscribe::kType) ++subscriptions;
  });
  world().set_paused("sim/worker-002", true);
  world().run_for(4s);
  EXPECT_EQ(subscriptions, 0);
  world().heal();
  EXPECT_EQ(cost_of(*cluster).missing, std::set<std::string>{"worker-002"});
  EXPECT_THAT(subscriptions, testing::AllOf(testing::Ge(1), testing::Le(2)));
}

// No window is complete for either root.
TEST_F(AStandby, ReplacesALeaderThatLacksTheTreeWhileASourceIsSilent) {
  start(seeds_with(true, 1).front(), 6, 1s);
  world().kill("source-left");
  world().run_for(1500ms);
  ASSERT_EQ(takeovers(), 0);
  cut_the_leader_from("merger");
  cut_the_leader_from("node");
  world().run_for(1s);
  EXPECT_EQ(cluster->leader(), standby);
  world().heal();
  cost_of(*cluster);
}

TEST_F(AStandby, EndsAnIdleInstrumentsRunForALeaderThatIsCutFromTheLog) {
  start(seeds_with(true, 1).front(), 1, 4s);
  ASSERT_EQ(takeovers(), 0);
  cut_the_leader_from("log");
  EXPECT_TRUE(cluster->finish(10s));
  EXPECT_EQ(cluster->retired().size(), 1);
  EXPECT_THAT(cluster->verdict(), testing::IsEmpty());
}

}  // namespace
}  // namespace halvard::system
