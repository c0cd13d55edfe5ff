// A quiet source's events go to few of its shares, and the others' nodes and workers sleep.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "pipeline/supply/messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

/// The last node is home to the right bank's later shares, and to nothing else.
class QuietSources : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    world.set_shelf_bytes(size_t{64} << 20);
  }

  void start() {
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(2s);
    world.tamper(last_node, [this](const Message& message) { ++sent[message.type]; });
  }

  void expect_exact_within(double longest_s) {
    world.heal();
    EXPECT_TRUE(cluster.finish(20s));
    EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
    for (const auto& [at, frame] : cluster.arrivals()) {
      if (!frame.complete) continue;
      EXPECT_LT(to_seconds(at - cluster.closed_at(frame.window)), longest_s) << frame.seq;
    }
  }

  static void adjust(Instrument& instrument) {
    cut_finely(instrument, 1);
    instrument.stand_in = true;
  }

  std::map<MessageType, size_t> sent;
  Cluster cluster{
      0, 600, adjust, OpenWindows::kMaxHeld, kWindowPartBytes, keep_small_batches_inline};
  sim::World& world = cluster.world();
  const Address last_node = cluster.processes().at("node").back();
};

TEST_F(QuietSources, LeaveIdleNodesAsleepBetweenBarriers) {
  std::set<Instant> woken;
  start();
  world.tamper(cluster.processes().at("node").front(), [&](const Message& message) {
    std::ignore = dispatch(message, [&](const supply::CutWindow& window) {
      // Only the last node has six shares of a source and no events.
      const bool is_empty = window.shares.size() == 6 && window.bytes() == 0;
      if (is_empty && window.shares.front().events.empty()) woken.insert(world.now());
    });
  });
  world.run_for(5s);
  EXPECT_EQ(sent[tree::Delta::kType], 0);
  // Barriers are five windows apart.
  EXPECT_THAT(woken.size(), testing::AllOf(testing::Ge(9), testing::Le(11)));
  expect_exact_within(0.05);
  EXPECT_EQ(cluster.metric("node", "replayed_windows_total"), 0);
}

TEST_F(QuietSources, LeaveIdleSharesWithFewSnapshotsThatStillServeARestart) {
  start();
  const Address idle = cluster.processes().at("worker").back();
  const auto snapshots = [&] {
    return world.find<Role>(idle)->report().metrics.at("snapshots_total");
  };
  const double before = snapshots();
  world.run_for(7s);
  // It has three shares, and 14 barriers have passed.
  EXPECT_EQ(snapshots() - before, 3);
  world.kill(idle);
  world.restart(idle);
  expect_exact_within(0.05);
}

TEST_F(QuietSources, WakeThemForABurstWithNoWait) {
  ASSERT_GT(add_bursts(cluster.script(), cluster.instrument(), 0), 5);
  start();
  expect_exact_within(0.05);
  EXPECT_GT(sent[tree::Delta::kType], 0);
}

TEST_F(QuietSources, DoNotWaitForAnIdleNodeThatIsPaused) {
  start();
  world.set_paused(last_node, true);
  world.run_for(4s);
  EXPECT_EQ(cluster.metric("root", "stand_ins"), 0);
  expect_exact_within(0.05);
}

TEST_F(QuietSources, CostOneWaitIfTheirBusyNodeIsPaused) {
  start();
  world.set_paused(cluster.processes().at("node").at(1), true);
  world.run_for(4s);
  EXPECT_GT(cluster.metric("root", "stand_ins"), 0);
  expect_exact_within(0.06);
}

TEST_F(QuietSources, PassTheAuditOfARunThatEveryWorkerSleptThrough) {
  Script& script = cluster.script();
  const PulseRange all{script.pulses.begin()->first, script.pulses.rbegin()->first + 1};
  for (SourceIndex source = 0; source < script.batches.size(); ++source) {
    if (!cluster.instrument().sources[source].has_events()) continue;
    for (auto& [due, batch, era] : script.batches[source])
      batch = {.closed = batch.closed, .cursor = batch.cursor, .sign_off = batch.sign_off};
    script.batches[source].front().batch.lost = {all};
    for (auto& [pulse, truth] : script.pulses) {
      truth.lost.insert(source);
      truth.events.erase(source);
    }
  }
  start();
  // A worker that is asked for its totals before it hears of those windows would replay them.
  for (const Address& root : cluster.processes().at("root")) world.set_paused(root, true);
  // It sleeps through a run only if the window before woke it, as a brief stop does.
  for (int runs = 0; runs < 10; ++runs) {
    cluster.command({.kind = Command::Kind::kStopRun});
    world.run_for(20ms);
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(200ms);
  }
  world.heal();
  EXPECT_TRUE(cluster.finish(20s));
  EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
  EXPECT_EQ(cluster.metric("root", "audits_failed_total"), 0);
}

}  // namespace
}  // namespace halvard::system
