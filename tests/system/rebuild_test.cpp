// What workers do about the windows that they missed, and what that costs the live ones.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "model/shares/tree_plan.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using Kind = Command::Kind;
using testing::IsEmpty;

/// A run without snapshots, so that a restarted worker has to replay all of it.
class ARebuild : public testing::Test {
 protected:
  static constexpr int kSeconds = 30;
  /// A replay's rests are multiples of its steps, so they show only if those take a while.
  static constexpr Duration kStepDelay = 15ms;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Kind::kStartRun});
    world.run_for(15s);
  }

  void restart_workers() {
    for (const Address& worker : cluster.processes().at("worker")) world.kill(worker);
    world.heal();
  }

  /// Call it after `restart_workers`, which heals everything.
  void slow(const std::string& role, Duration delay) {
    for (const Address& process : cluster.processes().at(role)) world.set_slow(process, delay);
  }

  bool rebuilding() {
    return std::ranges::any_of(cluster.processes().at("worker"), [&](const Address& worker) {
      return world.find<Role>(worker)->report().state == "rebuilding";
    });
  }

  double replayed() { return cluster.metric("node", "replayed_windows_total"); }

  void finish() {
    EXPECT_TRUE(cluster.finish(30s));
    EXPECT_THAT(cluster.verdict(), IsEmpty());
  }

  Cluster cluster{seeds_with(true, 1).front(), size_t{60} * kSeconds,
                  [](Instrument& instrument) { instrument.snapshots = false; }};
  sim::World& world = cluster.world();
};

TEST_F(ARebuild, IsNotHeldUpByCommandsThatCutWindowsShort) {
  restart_workers();
  for (uint32_t change = 1; change <= 24; ++change) {
    cluster.command({.kind = Kind::kSetMask, .mask = {{1, change}}});
    world.run_for(210ms);
  }
  EXPECT_GT(replayed(), 0);
  EXPECT_FALSE(rebuilding());
  finish();
}

TEST_F(ARebuild, ReadsTheLogOnceForAllOfANodesWorkers) {
  restart_workers();
  world.run_for(5s);
  EXPECT_FALSE(rebuilding());
  size_t shares = 0;
  size_t passes = 0;
  for (SourceIndex source = 0; source < cluster.instrument().sources.size(); ++source) {
    const ShareSet all = ShareSet::all(source, cluster.instrument().sources[source].shares);
    shares += all.count;
    if (all.count > 0)
      passes += tree::routes(cluster.instrument(), all, tree::Level::kNodes).size();
  }
  ASSERT_LT(passes, shares);
  EXPECT_NEAR(replayed() / 150, static_cast<double>(passes), 0.2);
  finish();
}

TEST_F(ARebuild, ForAnAuditReplaysOnlyWhatWasMissed) {
  cluster.command({.kind = Kind::kStopRun});
  world.run_for(1s);
  cluster.command({.kind = Kind::kStartRun});
  world.run_for(5s);
  world.kill("sim/node-01");
  world.run_for(1s);
  world.heal();
  ASSERT_TRUE(world.run_until([&] { return rebuilding(); }, 3s));
  cluster.command({.kind = Kind::kStopRun});
  ASSERT_TRUE(world.run_until([&] { return cluster.retired().size() == 2; }, 3s));
  // The node missed 10 windows or a few more, of the run's 60.
  EXPECT_THAT(replayed(), testing::AllOf(testing::Ge(10), testing::Le(30)));
  finish();
}

TEST_F(ARebuild, WaitsWhileABacklogIsWorkedOff) {
  for (const Address& log : cluster.processes().at("log")) world.set_paused(log, true);
  world.run_for(10s);
  restart_workers();
  for (const Address& node : cluster.processes().at("node")) world.set_slow(node, 40ms);
  const auto is_live = [&] {
    const auto& [at, frame] = cluster.arrivals().back();
    return at > world.now() - 1s && frame.complete && at - cluster.closed_at(frame.window) < 250ms;
  };
  ASSERT_TRUE(world.run_until([&] { return rebuilding(); }, 3s));
  const Instant since = world.now();
  ASSERT_TRUE(world.run_until(is_live, 10s));
  ASSERT_GT(world.now() - since, 1s) << "the backlog did not outlast the workers' wait for calm";
  EXPECT_EQ(replayed(), 0);
  world.heal();
  finish();
}

TEST_F(ARebuild, GoesOnAtFullPaceWithTheBeamOff) {
  restart_workers();
  slow("worker", kStepDelay);
  ASSERT_TRUE(world.run_until([&] { return rebuilding(); }, 3s));
  for (const Address& source : cluster.processes().at("source")) world.set_paused(source, true);
  world.run_for(300ms);
  ASSERT_TRUE(rebuilding());
  EXPECT_TRUE(world.run_until([&] { return !rebuilding(); }, 2s));
  world.heal();
  finish();
}

TEST_F(ARebuild, GivesWayToLateWindows) {
  const auto time_to_rebuild = [&](Duration lateness) {
    restart_workers();
    slow("worker", kStepDelay);
    const double before = replayed();
    EXPECT_TRUE(world.run_until([&] { return replayed() > before; }, 6s));
    const Instant since = world.now();
    // Every other window is late, and never so late that the next ones look like a backlog.
    while (rebuilding() && world.now() - since < 9s) {
      for (const bool paused : {true, false}) {
        for (const Address& source : cluster.processes().at("source")) {
          world.set_paused(source, paused);
        }
        world.run_for(paused ? lateness : 200ms - lateness);
      }
    }
    return to_seconds(world.now() - since);
  };
  const double in_step = time_to_rebuild({});
  EXPECT_GT(time_to_rebuild(180ms), 2 * in_step);
  world.heal();
  finish();
}

TEST_F(ARebuild, EndsThoughWindowsNeverComeInStep) {
  restart_workers();
  slow("ingest", 150ms);
  ASSERT_TRUE(world.run_until([&] { return rebuilding(); }, 3s));
  EXPECT_TRUE(world.run_until([&] { return !rebuilding(); }, 9s));
  world.heal();
  finish();
}

TEST_F(ARebuild, ForABackfillMovesOnFromAnArchiverThatCannotReadTheLog) {
  for (const Address& holder : cluster.processes().at("log")) world.cut(holder, "archiver-0");
  cluster.command(
      {.kind = Kind::kSetHistogram,
       .histogram = {.name = "late", .axis = Axis{Quantity::kTimeOfFlight, 0, 16000, 4}},
       .backfill = true});
  const auto is_filled = [](const FrameState& frame_state) {
    return frame_state.runs.at(1).histograms.back().backfilled;
  };
  ASSERT_FALSE(cluster.await_frame_state(is_filled, 5s)) << "the archiver had no part in it";
  EXPECT_TRUE(cluster.await_frame_state(is_filled, 40s));
  world.heal();
  finish();
}

TEST_F(ARebuild, OfEventsThatAreGoneMakesTheAuditImpossible) {
  cluster.lose_archive();
  restart_workers();
  cluster.command(
      {.kind = Kind::kSetHistogram,
       .histogram = {.name = "late", .axis = Axis{Quantity::kTimeOfFlight, 0, 16000, 4}},
       .backfill = true});
  world.run_for(1s);
  for (const Kind kind : {Kind::kStopRun, Kind::kStartRun, Kind::kStopRun}) {
    cluster.command({.kind = kind});
    world.run_for(1s);
  }
  ASSERT_TRUE(world.run_until([&] { return cluster.retired().size() == 2; }, 90s));
  EXPECT_EQ(cluster.retired().at(1).audit, Audit::kImpossible);
  EXPECT_FALSE(cluster.retired().at(1).histograms.back().backfilled);
  EXPECT_EQ(cluster.retired().at(2).audit, Audit::kEqual);
}

}  // namespace
}  // namespace halvard::system
