// What one failure costs, in simulated time: these check the protocols' timers, not the machine.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "system/cost.hpp"

namespace halvard::system {
namespace {

constexpr size_t kPulses = 300;

using Fault = std::tuple<std::string, bool>;
class OneFailure : public testing::TestWithParam<Fault> {};

TEST_P(OneFailure, DelaysNoWindowPast250Milliseconds) {
  spdlog::set_level(spdlog::level::off);
  const auto& [role, pause] = GetParam();
  for (const uint64_t seed : seeds_with(true, 6)) {
    Cluster cluster(seed, kPulses);
    ASSERT_TRUE(cluster.start());
    sim::World& world = cluster.world();
    world.run_for(world.between(1s, 1500ms));
    const std::vector<Address>& all = cluster.processes().at(role);
    const Address victim = role == "root" ? cluster.leader().value() : all[seed % all.size()];
    pause ? world.set_paused(victim, true) : world.kill(victim);
    world.run_for(2s);
    world.heal();
    const Cost cost = cost_of(cluster);
    const Duration gap_allowed = role == "root" || role == "ingest" ? 400ms : 200ms;
    EXPECT_LE(to_seconds(cost.longest_wait), 0.25) << "seed " << seed;
    EXPECT_LE(to_seconds(cost.longest_gap), to_seconds(gap_allowed)) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(EachRole, OneFailure,
                         testing::Combine(testing::Values("worker", "node", "merger", "root",
                                                          "ingest", "log"),
                                          testing::Bool()),
                         [](const auto& fault) {
                           return std::get<0>(fault.param) +
                                  (std::get<1>(fault.param) ? "_paused" : "_killed");
                         });

TEST(AMergerCutFromItsNodes, IsReplacedThoughTheRootHearsIt) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 12)) {
    Cluster cluster(seed, kPulses);
    ASSERT_TRUE(cluster.start());
    sim::World& world = cluster.world();
    world.run_for(world.between(1s, 1500ms));
    const std::vector<Address>& mergers = cluster.processes().at("merger");
    for (const Address& node : cluster.processes().at("node")) {
      world.cut(node, mergers[seed % mergers.size()]);
    }
    world.run_for(3s);
    world.heal();
    const double wait = to_seconds(cost_of(cluster).longest_wait);
    EXPECT_GE(wait, 0.03) << "the cut had no effect with seed " << seed;
    EXPECT_LE(wait, 0.1) << "seed " << seed;
  }
}

void slow_every_disk(Cluster& cluster, Duration slowness) {
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    cluster.logs().disk(node).slowness = slowness;
  }
}

TEST(WhileEveryDiskIsSlow, TheRootsDoNotKeepReplacingEachOther) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 4)) {
    Cluster cluster(seed, 2 * kPulses);
    ASSERT_TRUE(cluster.start());
    const double before = cluster.roots_metric("takeovers_total");
    slow_every_disk(cluster, 700ms);
    cluster.world().run_for(10s);
    EXPECT_LE(cluster.roots_metric("takeovers_total") - before, 3) << "seed " << seed;
    slow_every_disk(cluster, {});
    EXPECT_GT(cost_of(cluster).longest_wait, 700ms);
  }
}

double source_takeovers(Cluster& cluster) {
  double sum = 0;
  for (const Address& ingest : cluster.processes().at("ingest")) {
    for (Report& part : cluster.world().find<Role>(ingest)->report().parts) {
      sum += part.metrics["source_takeovers_total"];
    }
  }
  return sum;
}

// Forgetting each spell as soon as it is over would give about 5 and 27 for each seed.
TEST(WhileTheDisksAreSlowEverySecond, RootsAndSourcesDoNotMoveEachTime) {
  spdlog::set_level(spdlog::level::off);
  double roots = 0;
  double sources = 0;
  for (const uint64_t seed : seeds_with(true, 4)) {
    Cluster cluster(seed, 2 * kPulses);
    ASSERT_TRUE(cluster.start());
    roots -= cluster.roots_metric("takeovers_total");
    sources -= source_takeovers(cluster);
    for (int spell = 0; spell < 10; ++spell) {
      slow_every_disk(cluster, 700ms);
      cluster.world().run_for(400ms);
      slow_every_disk(cluster, {});
      cluster.world().run_for(600ms);
    }
    roots += cluster.roots_metric("takeovers_total");
    sources += source_takeovers(cluster);
    EXPECT_GT(cost_of(cluster).longest_wait, 400ms);
  }
  EXPECT_LE(roots, 4 * 3);
  EXPECT_LE(sources, 4 * 17);
}

TEST(AfterASpellOfSlowDisks, AReaderThatFellBehindTheTrimmingCatchesUp) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(71, 2 * kPulses);
  ASSERT_TRUE(cluster.start());
  slow_every_disk(cluster, 700ms);
  cluster.world().run_for(10s);
  slow_every_disk(cluster, {});
  EXPECT_GT(cost_of(cluster).longest_wait, 700ms);
}

TEST(AfterASpellOfSlowDisks, ARootIsReplacedAsQuicklyAsEver) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 4)) {
    Cluster cluster(seed, 4 * kPulses);
    ASSERT_TRUE(cluster.start());
    sim::World& world = cluster.world();
    slow_every_disk(cluster, 700ms);
    world.run_for(8s);
    slow_every_disk(cluster, {});
    world.run_for(2s);
    const Instant since = world.now();
    world.run_for(4s);
    for (int turn = 0; turn < 2; ++turn) {
      world.set_paused(cluster.leader().value(), true);
      world.run_for(2s);
      world.heal();
      world.run_for(500ms);
    }
    EXPECT_LE(to_seconds(cost_of(cluster, since).longest_wait), 0.25) << "seed " << seed;
  }
}

TEST(ARootThatHasJustTakenOver, IsReplacedAsQuicklyAsAnyOther) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 4)) {
    Cluster cluster(seed, kPulses);
    ASSERT_TRUE(cluster.start());
    sim::World& world = cluster.world();
    world.run_for(1s);
    const Address first = cluster.leader().value();
    for (const Address& log : cluster.processes().at("log")) world.cut(first, log);
    world.run_for(1s);
    world.heal();
    world.run_for(500ms);
    const Instant since = world.now();
    const Address second = cluster.leader().value();
    ASSERT_NE(second, first);
    seed % 2 == 0 ? world.kill(second) : world.set_paused(second, true);
    world.run_for(2s);
    world.heal();
    EXPECT_LE(to_seconds(cost_of(cluster, since).longest_wait), 0.25) << "seed " << seed;
  }
}

// Corrections come to it in bursts, and it sends no heartbeat in the middle of one.
TEST(ARootThatWorksOffABacklog, IsGivenLongerButNotForEver) {
  spdlog::set_level(spdlog::level::off);
  for (const Duration pause : {200ms, 400ms}) {
    Cluster cluster(seeds_with(true, 1).front(), 3 * kPulses);
    ASSERT_TRUE(cluster.start());
    sim::World& world = cluster.world();
    world.kill("source-left");
    world.run_for(10s);
    world.heal();
    ASSERT_TRUE(cluster.await_frame_state(
        [](const FrameState& frame_state) { return frame_state.open.size() < 50; }, 5s));
    const Address leader = cluster.leader().value();
    const double before = cluster.roots_metric("takeovers_total");
    world.set_paused(leader, true);
    world.run_for(pause);
    world.heal();
    EXPECT_TRUE(cluster.finish(10s));
    EXPECT_EQ(cluster.roots_metric("takeovers_total") - before, pause == 200ms ? 0 : 1);
    EXPECT_EQ(cluster.verdict(), std::vector<std::string>{});
  }
}

/// Cuts `victim` from every process of a role, both ways.
void cut_from(Cluster& cluster, const Address& victim, const std::string& role) {
  for (const Address& other : cluster.processes().at(role)) {
    cluster.world().cut(victim, other);
    cluster.world().cut(other, victim);
  }
}

/// The longest wait when `second` strikes half a second after 3 s of `first`.
double wait_after_both(uint64_t seed, const std::function<void(Cluster&)>& first,
                       const std::function<void(Cluster&)>& second) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(seed, size_t{60} * 7);
  EXPECT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  world.run_for(1s);
  first(cluster);
  world.run_for(3s);
  world.heal();
  world.run_for(500ms);
  const Instant since = world.now();
  second(cluster);
  world.run_for(2500ms);
  world.heal();
  return to_seconds(cost_of(cluster, since).longest_wait);
}

void cut_every_ingest(Cluster& cluster) {
  for (const Address& ingest : cluster.processes().at("ingest"))
    cut_from(cluster, ingest, "source");
}

void pause_the_timing_ingest(Cluster& cluster) {
  for (const Address& ingest : cluster.processes().at("ingest")) {
    const Report timing = cluster.world().find<Role>(ingest)->report().parts.at(kTimingSource);
    if (timing.state == "connected") return cluster.world().set_paused(ingest, true);
  }
  ADD_FAILURE() << "no ingest has the timing source";
}

void cut_the_leader_from_the_log(Cluster& cluster) {
  cut_from(cluster, cluster.leader().value(), "log");
}

void pause_the_log(Cluster& cluster) {
  for (const Address& log : cluster.processes().at("log")) cluster.world().set_paused(log, true);
}

TEST(ASecondFailure, OfAnIngestCostsNoMoreThanAFirst) {
  for (const uint64_t seed : seeds_with(true, 3)) {
    EXPECT_LE(wait_after_both(seed, cut_every_ingest, pause_the_timing_ingest), 0.25) << seed;
  }
}

TEST(ASecondFailure, OfARootCostsNoMoreThanAFirst) {
  for (const uint64_t seed : seeds_with(true, 3)) {
    for (const auto first : {cut_the_leader_from_the_log, pause_the_log}) {
      const double wait = wait_after_both(seed, first, cut_the_leader_from_the_log);
      EXPECT_GE(wait, 0.04) << "the cut had no effect with seed " << seed;
      EXPECT_LE(wait, 0.25) << "seed " << seed;
    }
  }
}

// A commit takes up to half a second here, and the standby allows for twice that.
TEST(WhileWindowsOftenComeLate, ALeaderCutFromTheLogIsStillReplaced) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 4)) {
    Cluster cluster(seed, 2 * kPulses);
    ASSERT_TRUE(cluster.start());
    sim::World& world = cluster.world();
    slow_every_disk(cluster, 250ms);
    world.run_for(3s);
    const double before = cluster.roots_metric("takeovers_total");
    const Instant since = world.now();
    cut_the_leader_from_the_log(cluster);
    EXPECT_TRUE(
        world.run_until([&] { return cluster.roots_metric("takeovers_total") > before; }, 4s));
    EXPECT_LE(to_seconds(world.now() - since), 1.4) << "seed " << seed;
    world.heal();
    slow_every_disk(cluster, {});
    cost_of(cluster);
  }
}

TEST(WhileNoNodeReachesTheLog, TheRootsDoNotReplaceEachOther) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(seeds_with(true, 1).front(), kPulses);
  ASSERT_TRUE(cluster.start());
  const double before = cluster.roots_metric("takeovers_total");
  for (const Address& node : cluster.processes().at("node")) cut_from(cluster, node, "log");
  cluster.world().run_for(4s);
  cluster.world().heal();
  EXPECT_GT(cost_of(cluster).longest_wait, 3s);
  EXPECT_EQ(cluster.roots_metric("takeovers_total"), before);
}

// A node needs about 130 kB/s. With every stand-in at work, each would need four times that.
// The sources go on sending for longer than the tree is given.
void expect_recovery_from_full_ports(void (sim::World::*set_bandwidth)(const Address&, double),
                                     size_t seconds, Duration limit, bool apart = false) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 6)) {
    Cluster cluster(seed, 60 * seconds, {}, OpenWindows::kMaxHeld, kWindowPartBytes, {}, apart);
    ASSERT_TRUE(cluster.start());
    sim::World& world = cluster.world();
    const auto set_ports = [&](double bytes_per_second) {
      for (const Address& node : cluster.processes().at("node")) {
        (world.*set_bandwidth)(node, bytes_per_second);
      }
    };
    world.run_for(2s);
    set_ports(10e3);
    world.run_for(4s);
    set_ports(450e3);
    ASSERT_TRUE(cluster.await_frame_state(
        [](const FrameState& frame_state) { return frame_state.open.size() > 30; }, {}));
    EXPECT_TRUE(cluster.await_frame_state(
        [](const FrameState& frame_state) { return frame_state.open.empty(); }, limit))
        << "seed " << seed;
    cost_of(cluster);
  }
}

// What went onto the narrow ports still takes them for many seconds.
TEST(AfterTheNodesPortsWereFull, StandInsDoNotKeepThemFull) {
  expect_recovery_from_full_ports(&sim::World::set_bandwidth, 38, 20s);
}

TEST(AfterTheNodesPortsWereFull, WindowsAreCompleteWithin5SecondsOfTheirWidening) {
  expect_recovery_from_full_ports(&sim::World::set_bandwidth_at_once, 14, 5s);
}

TEST(AfterTheNodesPortsWereFull, StandInsDoNotKeepThemFullThoughAllPiecesAreFetched) {
  expect_recovery_from_full_ports(&sim::World::set_bandwidth, 38, 20s, true);
}

TEST(AfterTheNodesPortsWereFull, WindowsAreCompleteInTimeThoughAllPiecesAreFetched) {
  expect_recovery_from_full_ports(&sim::World::set_bandwidth_at_once, 14, 5s, true);
}

TEST(NoFailure, GivesNoPartialFrame) {
  Cluster cluster(seeds_with(true, 1).front(), kPulses);
  ASSERT_TRUE(cluster.start());
  const Cost cost = cost_of(cluster);
  EXPECT_EQ(cost.missing, std::set<std::string>{});
  EXPECT_LE(to_seconds(cost.longest_wait), 0.025);
}

TEST(WithoutStandIns, APausedWorkerAloneIsNamedWhileFramesGoOn) {
  Cluster cluster(seeds_with(false, 1).front(), kPulses);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  world.run_for(1s);
  world.set_paused("sim/worker-004", true);
  world.run_for(2s);
  world.heal();
  const Cost cost = cost_of(cluster);
  EXPECT_EQ(cost.missing, std::set<std::string>{"worker-004"});
  EXPECT_LE(to_seconds(cost.longest_gap), 0.2);
}

}  // namespace
}  // namespace halvard::system
