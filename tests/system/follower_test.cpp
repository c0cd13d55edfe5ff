// One node reads the log for its machine, and tasks name bytes on the machine's shelves.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "pipeline/supply/messages.hpp"
#include "pipeline/worker/messages.hpp"
#include "storage/log/messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

class OneMachine : public testing::Test {
 protected:
  static constexpr size_t kAmple = size_t{64} << 20;
  static constexpr size_t kScant = size_t{3} << 10;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    world.set_shelf_bytes(kAmple);
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(3s);
    for (const Address& node : nodes) {
      world.tamper(node, [this, node](const Message& message) { ++sent[node][message.type]; });
    }
  }
  void TearDown() override { planted_bug = Bug::kNone; }

  double followed_by(size_t node) {
    return world.find<Role>(nodes.at(node))->report().metrics.at("followed_streams");
  }

  /// The workers wake to find that the shelves have gone on without them.
  void outrun_the_workers() {
    world.set_shelf_bytes(kScant);
    for (const Address& worker : cluster.processes().at("worker")) world.set_paused(worker, true);
    world.run_for(1500ms);
    world.heal();
    world.run_for(1s);
    EXPECT_GT(world.counts().places_lost, 0);
  }

  void expect_exact() {
    world.heal();
    EXPECT_TRUE(cluster.finish(20s));
    EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
  }

  double longest_wait_s() const {
    Duration longest{};
    for (const auto& [at, frame] : cluster.arrivals()) {
      if (frame.complete) longest = std::max(longest, at - cluster.closed_at(frame.window));
    }
    return to_seconds(longest);
  }

  std::map<Address, std::map<MessageType, size_t>> sent;
  Cluster cluster{seeds_with(true, 1).front(), 600};
  sim::World& world = cluster.world();
  const std::vector<Address> nodes = cluster.processes().at("node");
};

TEST_F(OneMachine, OnlyItsFollowerReadsTheLogAndNobodyFetches) {
  for (const Address& log : cluster.processes().at("log")) {
    for (const size_t node : {1, 2}) world.cut(log, nodes.at(node));
  }
  const uint64_t read_before = world.counts().places_read;
  world.run_for(3s);
  EXPECT_GT(world.counts().places_read, read_before + 50);
  for (const Address& node : nodes) EXPECT_EQ(sent[node][pieces::Fetch::kType], 0);
  EXPECT_GT(followed_by(0), 0);
  EXPECT_EQ(followed_by(1), 0);
  expect_exact();
  EXPECT_LT(longest_wait_s(), 0.05);
}

TEST_F(OneMachine, APausedFollowerCostsOneWaitAndGetsItsWorkBack) {
  const double followed = followed_by(0);
  world.set_paused(nodes.front(), true);
  world.run_for(2s);
  EXPECT_GT(followed_by(1), 0);
  world.heal();
  world.run_for(4500ms);
  EXPECT_EQ(followed_by(0), followed);
  EXPECT_EQ(followed_by(1), 0);
  expect_exact();
  EXPECT_LT(longest_wait_s(), 0.06);
}

TEST_F(OneMachine, TheLastNodeReadsAloneWhileBothFollowersArePaused) {
  for (const size_t node : {0, 1}) world.set_paused(nodes.at(node), true);
  world.run_for(2s);
  EXPECT_GT(sent[nodes.back()][log::Subscribe::kType], 0);
  EXPECT_GE(sent[nodes.back()][tree::Delta::kType], 20);
  expect_exact();
}

TEST_F(OneMachine, AKilledFollowerAndLogNodeTakeTheirShelvesWithThem) {
  for (const Address& worker : cluster.processes().at("worker")) world.set_paused(worker, true);
  world.run_for(500ms);
  for (const Address& log : cluster.processes().at("log")) world.kill(log);
  world.kill(nodes.front());
  world.heal();
  world.run_for(1s);
  EXPECT_GT(cluster.metric("node", "tasks_fetched_again_total"), 0);
  expect_exact();
}

TEST_F(OneMachine, BytesThatHaveLeftTheShelfAreFetched) {
  outrun_the_workers();
  EXPECT_GT(cluster.metric("node", "tasks_fetched_again_total"), 0);
  expect_exact();
}

TEST_F(OneMachine, AWorkerWithNothingToFoldSleepsAndItsTotalsStayWhole) {
  size_t slept = 0;
  size_t woken_in_vain = 0;
  for (const Address& node : nodes) {
    world.tamper(node, [&](const Message& message) {
      std::ignore = dispatch(message, [&](const worker::Task& task) {
        if (task.events.empty() && !task.barrier) ++(task.id == 0 ? slept : woken_in_vain);
      });
    });
  }
  world.run_for(6s);
  for (const Address& node : nodes) world.tamper(node, {});
  EXPECT_GT(slept, woken_in_vain);
  expect_exact();
  EXPECT_EQ(cluster.metric("node", "replayed_windows_total"), 0);
}

TEST(OneMachineWithoutStandIns, ANodeThatAlsoReadsAloneGoesRoundAFollowerThatStopsInMidWindow) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(seeds_with(true, 1).front(), 600, [](Instrument& one) { one.stand_in = false; });
  sim::World& world = cluster.world();
  world.set_shelf_bytes(size_t{64} << 20);
  const std::vector<Address> nodes = cluster.processes().at("node");
  ASSERT_TRUE(cluster.start());
  cluster.command({.kind = Command::Kind::kStartRun});
  world.run_for(3s);
  Pulse folded;
  world.tamper(nodes.back(), [&](const Message& message) {
    std::ignore =
        dispatch(message, [&](const tree::Delta& one) { folded = std::max(folded, one.end); });
  });
  for (const size_t node : {0, 1}) world.set_paused(nodes.at(node), true);
  world.run_for(2s);

  // The follower comes back, and is the first to have a part of the next window.
  for (const Address& log : cluster.processes().at("log")) world.cut(log, nodes.back());
  world.run_for(20ms);
  const Pulse next = folded;
  size_t first_parts = 0;
  world.tamper(nodes.front(), [&](Message& message) {
    if (message.type != supply::CutWindow::kType) return;
    supply::CutWindow window = decode<supply::CutWindow>(message.body).value();
    if (window.begin < next) return;
    if (window.begin == next && window.part == 0) {
      ++first_parts;
      window.more = true;
      message.body = encode(window);
    } else {
      message.type = supply::StillFetching::kType;
      message.body = encode(supply::StillFetching{});
    }
  });
  world.set_paused(nodes.front(), false);
  world.run_for(300ms);
  world.set_paused(nodes.front(), true);
  ASSERT_GT(first_parts, 0);
  ASSERT_EQ(folded, next);
  for (const Address& log : cluster.processes().at("log")) world.mend(log, nodes.back());
  world.run_for(3s);
  EXPECT_GT(folded, next + 60);

  world.tamper(nodes.front(), {});
  world.kill(nodes.front());
  world.heal();
  EXPECT_TRUE(cluster.finish(20s));
  EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
}

class PlantedBugOnOneMachine : public OneMachine, public testing::WithParamInterface<Bug> {};

TEST_P(PlantedBugOnOneMachine, IsCaught) {
  planted_bug = GetParam();
  world.run_for(2s);
  outrun_the_workers();
  cluster.finish(20s);
  EXPECT_THAT(cluster.verdict(), testing::Not(testing::IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Shelves, PlantedBugOnOneMachine,
                         testing::Values(Bug::kReusedShelfTrusted, Bug::kLostEventsTakenForNone));

}  // namespace
}  // namespace halvard::system
