// Cases that a storm would seldom or never draw.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "log/lost_runs.hpp"
#include "storage/blobs/messages.hpp"
#include "storage/log/messages.hpp"
#include "storage/log/placement.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using Kind = Command::Kind;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kPulses = 300;

uint64_t usual_seed() {
  return seeds_with(true, 1).front();
}

std::vector<Address> frame_holders(Cluster& cluster) {
  return log::preferred_nodes(cluster.logs().roster(), cluster.instrument().frame_stream());
}

size_t partial_frames(const Cluster& cluster) {
  return std::ranges::count_if(cluster.arrivals(),
                               [](const auto& arrival) { return !arrival.second.complete; });
}

TEST(EmptyRun, IsFinishedThoughNoRootHearsOfItUntilItHasStopped) {
  Cluster cluster(usual_seed(), 30);
  ASSERT_TRUE(cluster.start());
  ASSERT_TRUE(cluster.finish(30s));
  sim::World& world = cluster.world();
  for (const Address& root : cluster.processes().at("root")) world.set_paused(root, true);
  world.after(1s, [&] { world.heal(); });
  cluster.command({.kind = Kind::kStartRun});
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
  EXPECT_EQ(cluster.retired().size(), 1U);
}

TEST(UnseenRun, IsFinishedThoughViewersRestartAfterIt) {
  Cluster cluster(usual_seed(), 30);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  for (const Address& viewer : cluster.processes().at("gateway")) world.kill(viewer);
  cluster.command({.kind = Kind::kStartRun});
  world.run_for(100ms);
  cluster.command({.kind = Kind::kStopRun});
  world.run_for(20s);
  world.heal();
  EXPECT_TRUE(cluster.finish(30s));
  ASSERT_THAT(cluster.retired(), IsEmpty());
  EXPECT_THAT(cluster.verdict(), IsEmpty());
  EXPECT_EQ(cluster.retired().size(), 1U);
}

TEST(WithoutStandIns, ARunIsAuditedThoughANodeIsGone) {
  Cluster cluster(seeds_with(false, 1).front(), kPulses);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  cluster.command({.kind = Command::Kind::kStartRun});
  world.run_for(6s);
  world.kill("sim/node-01");
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_EQ(cluster.verdict(), std::vector<std::string>{});
}

/// How many shares' totals the workers keep, leaving out any that is still rebuilding.
double shares_kept(Cluster& cluster) {
  double kept = 0;
  for (const Address& address : cluster.processes().at("worker")) {
    Report report;
    if (const auto* worker = cluster.world().find<Role>(address)) report = worker->report();
    if (report.state != "rebuilding") kept += report.metrics["shares_kept"];
  }
  return kept;
}

TEST(ANodeThatIsGoneForGood, HasItsSharesAdopted) {
  Cluster cluster(usual_seed(), 600);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  cluster.command({.kind = Kind::kStartRun});
  world.run_for(2s);
  const double all = shares_kept(cluster);
  for (const char* gone : {"sim/node-01", "sim/worker-002", "sim/worker-003"})
    world.kill(gone, true);
  ASSERT_LT(shares_kept(cluster), all);
  world.run_for(7s);
  EXPECT_GE(shares_kept(cluster), all);
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

// More windows wait than any buffer of the tree holds, and the log has long since trimmed them.
TEST(ALongSilentSource, IsCorrectedThroughSeveralRunsAndANewRoot) {
  constexpr int kSeconds = 120;
  Cluster cluster(usual_seed(), size_t{60} * (kSeconds + 2));
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  world.run_for(1s);
  world.kill("source-left");
  for (int second = 0; second < kSeconds; ++second) {
    if (second % 15 == 0)
      cluster.command({.kind = second % 2 == 0 ? Kind::kStartRun : Kind::kStopRun});
    if (second == kSeconds / 2) world.kill(cluster.leader().value());
    world.run_for(1s);
  }
  ASSERT_TRUE(cluster.await_frame_state(
      [](const FrameState& frame_state) { return frame_state.open.size() > 1100; }, {}));
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

// Each source that trailed the fastest would otherwise add a correction to every window.
TEST(ABacklogThatOneSourceWorksOffMoreSlowly, GivesEachWindowAboutOneFrame) {
  Cluster cluster(usual_seed(), size_t{60} * 32);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  for (const Address& source : cluster.processes().at("source")) world.set_paused(source, true);
  world.run_for(30s);
  const size_t before = partial_frames(cluster);
  world.set_bandwidth("source-left", 2e6);
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_LE(partial_frames(cluster) - before, 30);
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

TEST(SourcesThatEachLagALittleMore, DoNotEachCorrectEveryWindow) {
  constexpr size_t kWindows = 100;
  Cluster cluster(usual_seed(), 6 * kWindows);
  for (Duration lag{}; std::vector<TimedBatch> & batches : cluster.script().batches) {
    for (TimedBatch& batch : batches) batch.due += lag;
    lag += 250ms;
  }
  ASSERT_TRUE(cluster.start());
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_GT(partial_frames(cluster), kWindows);
  EXPECT_LT(partial_frames(cluster), 3 * kWindows + 20);
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

TEST(ABacklogThatOneSourceBarelyWorksOff, HoldsNoOtherBack) {
  Cluster cluster(usual_seed(), size_t{60} * 35);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  for (const Address& source : cluster.processes().at("source")) world.set_paused(source, true);
  world.run_for(30s);
  world.set_bandwidth("source-left", 100e3);
  world.heal();
  EXPECT_TRUE(cluster.await_frame_state(
      [](const FrameState& frame_state) { return frame_state.open.size() > 250; }, 2s));
  world.set_bandwidth("source-left", 0);
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

// Its stream then has a sign-off in every record, which closes nothing.
TEST(ASourceThatRejoinedAndFellSilent, MakesNoRestartedParentBlameItsChildren) {
  Cluster cluster(usual_seed(), 600);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  world.run_for(500ms);
  world.find<Player>("source-left")->take_a_break();
  world.run_for(1500ms);
  world.kill("source-left");
  // The timing stream's newest record is then one without a window.
  world.run_for(1050ms);
  for (const char* parent : {"sim/merger-0", "sim/merger-1", "sim/root-0", "sim/root-1"}) {
    world.kill(parent);
    world.restart(parent);
  }
  world.run_for(5s);
  EXPECT_THAT(cluster.tree_problems(), testing::ElementsAre(HasSubstr("for want of left")));
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

TEST(OneOfEachRole, WakesAsAZombieAfterAMinute) {
  Cluster cluster(usual_seed(), size_t{60} * 64);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  cluster.command({.kind = Kind::kStartRun});
  world.run_for(1s);
  world.set_paused(cluster.leader().value(), true);
  for (const char* role : {"log", "ingest", "worker", "node", "merger", "archiver"}) {
    world.set_paused(cluster.processes().at(role).front(), true);
  }
  world.set_paused("gateway-1", true);
  world.run_for(60s);
  const auto live = [](const FrameState& frame_state) { return frame_state.open.empty(); };
  EXPECT_TRUE(cluster.await_frame_state(live, 250ms));
  EXPECT_GT(cluster.arrivals().size(), 600);
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

void expect_spread_snapshots(uint32_t workers, uint32_t barrier_pulses, size_t pulses,
                             size_t most_in_100_ms) {
  Cluster cluster(usual_seed(), pulses, [=](Instrument& large) {
    large.processes.workers = workers;
    large.processes.nodes = 8;
    large.barrier_pulses = barrier_pulses;
    for (const char* bank : {"left", "right"}) {
      large.sources[large.find_source(bank).value()].shares = workers / 2;
    }
  });
  sim::World& world = cluster.world();
  std::map<int64_t, std::set<Address>> savers_by_tenth;
  std::set<Address> savers;
  for (const Address& worker : cluster.processes().at("worker")) {
    world.tamper(worker, [&, worker](const Message& message) {
      if (message.type != blobs::Put::kType) return;
      savers_by_tenth[world.now().time_since_epoch() / 100ms].insert(worker);
      savers.insert(worker);
    });
  }
  ASSERT_TRUE(cluster.start());
  cluster.command({.kind = Kind::kStartRun});
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_EQ(savers.size(), workers);
  for (const auto& [tenth, some] : savers_by_tenth) EXPECT_LE(some.size(), most_in_100_ms);
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

// Evenly spread, there would be 20 at a time.
TEST(TwoHundredWorkers, SpreadTheirSnapshotsOverTheInterval) {
  expect_spread_snapshots(200, 60, 200, 50);
}

// One worker's turn is then about a window after the last one's.
TEST(AFewWorkers, SpreadTheirSnapshotsToo) {
  expect_spread_snapshots(36, 300, 1000, 3);
}

TEST(ALongFlightTime, GivesNoPartialFrame) {
  Cluster cluster(usual_seed(), kPulses, [](Instrument& slow) { slow.close_delay = 2s; });
  ASSERT_TRUE(cluster.start());
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_EQ(partial_frames(cluster), 0);
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

// As when each pulse's events take long to cross the network, while the timing records do not.
TEST(ASourceThatIsAlwaysLate, StopsCausingPartialFrames) {
  Cluster cluster(usual_seed(), kPulses, [](Instrument& slow) { slow.close_delay = 280ms; });
  cluster.expect_close_delay(180ms);
  ASSERT_TRUE(cluster.start());
  cluster.world().run_for(1s);
  const size_t at_first = partial_frames(cluster);
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_GT(at_first, 0);
  EXPECT_EQ(partial_frames(cluster), at_first);
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

TEST(ARunPlannedEmpty, FinishesOnce) {
  Cluster cluster(usual_seed(), kPulses);
  ASSERT_TRUE(cluster.start());
  const Pulse last = cluster.script().pulses.rbegin()->first;
  for (const Command& command :
       {Command{.kind = Kind::kStartRun, .at = last}, Command{.kind = Kind::kStopRun, .at = last},
        Command{.kind = Kind::kStopRun}}) {
    cluster.command(command);
    cluster.world().run_for(1s);
  }
  EXPECT_TRUE(cluster.finish(30s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

// With two of four log nodes away, the checkpoint comes only after the stream has been taken over.
TEST(ALoneRoot, LeadsFromALateCheckpointThatHoldsTheLastCommit) {
  uint64_t seed = 0;
  while (Cluster(seed, 1).logs().size() < 4) ++seed;
  Cluster cluster(seed, 60, [](Instrument& lone) { lone.processes.roots = 1; });
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  cluster.command({.kind = Kind::kStartRun});
  ASSERT_TRUE(cluster.finish(30s));
  world.run_for(1s);
  auto checkpoints = cluster.logs().blob_store(0).blobs["sim/book"];
  for (size_t node = 1; node < 4; ++node) {
    checkpoints.merge(cluster.logs().blob_store(node).blobs["sim/book"]);
  }
  ASSERT_TRUE(cluster.await_frame_state(
      [&](const FrameState& frame_state) {
        return frame_state.next.value == checkpoints.rbegin()->first;
      },
      1s));
  for (size_t node = 0; node < 4; ++node)
    cluster.logs().blob_store(node).blobs["sim/book"] = checkpoints;

  world.kill("sim/root-0");
  for (const size_t place : {2, 3}) world.kill(frame_holders(cluster).at(place));
  world.restart("sim/root-0");
  EXPECT_TRUE(world.run_until([&] { return cluster.leader().has_value(); }, 20s));
}

// Once a run is in the catalogue its events may be deleted, and then nobody could audit it again.
TEST(ACataloguedRun, IsRetiredByTheNextRootWithoutTheWorkers) {
  Cluster cluster(usual_seed(), 60);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  cluster.command({.kind = Kind::kStartRun});
  world.run_for(2s);
  const auto& processes = cluster.processes();
  for (const Address& node : processes.at("node")) world.set_paused(node, true);
  cluster.command({.kind = Kind::kStopRun});
  const auto finished = [](const FrameState& frame_state) {
    return frame_state.runs.contains(1) && frame_state.runs.at(1).totals_at;
  };
  ASSERT_TRUE(cluster.await_frame_state(finished, 1s));

  world.kill("sim/root-1");
  // The root's entries reach the catalogue, and no longer the frame stream.
  world.tamper("sim/root-0", [&cluster](Message& message) {
    sim::lose_runs_of(cluster.instrument().frame_stream(), message);
  });
  for (const Address& node : processes.at("node")) world.set_paused(node, false);
  world.run_for(500ms);
  world.kill("sim/root-0", true);
  for (const Address& node : processes.at("node")) world.kill(node);
  world.run_for(500ms);
  ASSERT_TRUE(cluster.await_frame_state(finished, {}));

  world.restart("sim/root-1");
  EXPECT_TRUE(cluster.await_frame_state(
      [](const FrameState& frame_state) { return frame_state.runs.empty(); }, 10s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

// A paused root keeps its subscriptions open, and the next one needs as many again.
TEST(WithManySources, APausedRootIsReplaced) {
  Cluster cluster(usual_seed(), 30, [](Instrument& crowded) {
    crowded.processes.mergers = 1;
    SourceSpec monitor = crowded.sources[crowded.find_source("monitor").value()];
    while (crowded.sources.size() < 140) {
      monitor.name = fmt::format("monitor{}", crowded.sources.size());
      crowded.sources.push_back(monitor);
    }
  });
  ASSERT_TRUE(cluster.start());
  cluster.world().set_paused(cluster.leader().value(), true);
  EXPECT_TRUE(cluster.finish(3s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

/// The leader's frames reach one log node only. A viewer reads from it, and the standby takes over
/// without it.
std::vector<std::string> verdict_after_a_lost_tail(Bug bug) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(usual_seed(), 180);
  EXPECT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  const std::vector<Address> holders = frame_holders(cluster);
  for (size_t i = 1; i < holders.size(); ++i) world.cut(holders[i], "gateway-0");
  world.run_for(1s);
  EXPECT_EQ(cluster.leader(), "sim/root-0");
  for (size_t i = 1; i < holders.size(); ++i) world.cut("sim/root-0", holders[i]);
  for (const auto& [role, addresses] : cluster.processes()) {
    for (const Address& other : addresses) {
      if (other != "gateway-0" && other != "sim/root-0") world.cut(holders.front(), other);
    }
  }
  planted_bug = bug;
  world.run_for(1s);
  planted_bug = Bug::kNone;
  EXPECT_EQ(cluster.leader(), "sim/root-1");
  world.heal();
  cluster.finish(10s);
  return cluster.verdict();
}

TEST(PlantedBug, APublishBeforeItsCommitIsCaught) {
  EXPECT_THAT(verdict_after_a_lost_tail(Bug::kNone), IsEmpty());
  EXPECT_THAT(verdict_after_a_lost_tail(Bug::kPublishBeforeCommit),
              Contains(HasSubstr("viewers saw two different commits")));
}

}  // namespace
}  // namespace halvard::system
