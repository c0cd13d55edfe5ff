// Every copy of something is lost, and the instrument carries on.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "log/lost_runs.hpp"
#include "pipeline/root/write_off.hpp"
#include "serve/offline/lost_timing.hpp"
#include "storage/blobs/messages.hpp"
#include "storage/log/messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using Kind = Command::Kind;

class EveryCopyLost : public testing::TestWithParam<std::vector<std::string>> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Kind::kStartRun});
    world.run_for(1s);
  }

  void kill(const std::string& role) {
    for (const Address& address : cluster.processes().at(role)) world.kill(address);
  }

  void next_run() {
    cluster.command({.kind = Kind::kStopRun});
    world.run_for(300ms);
    cluster.command({.kind = Kind::kStartRun, .name = "next"});
    world.run_for(300ms);
  }

  /// The roots die in mid-beam. The log then has that much space, and the archives are lost.
  bool frames_outlast_roots_and_archives(store::Space space) {
    world.run_for(7s);
    Offset& end = frames_end;
    EXPECT_TRUE(cluster.await_frame_state(
        [&](const FrameState& frame_state) { return (end = frame_state.next) > Offset{}; }, 1s));
    kill("root");
    kill("source");
    cluster.logs().disk(0).space = space;
    world.run_for(10s);
    cluster.logs().disk(0).space = store::Space::kPlenty;
    kill("gateway");
    cluster.lose_archive();
    world.heal();
    return cluster.await_frame_state(
        [&](const FrameState& frame_state) { return frame_state.next >= end; }, 5s);
  }

  /// The last but one, since a log keeps its last entry.
  bool last_frames_are_gone() {
    const auto client = log::make_client(operator_env, cluster.logs().roster());
    std::optional<bool> gone;
    const auto reader =
        client->read({.stream = cluster.instrument().frame_stream(),
                      .from = frames_end - 2,
                      .on_gone = [&](const std::string& /*cause*/) { gone = true; }},
                     [&](const log::Delivery& /*entry*/) { gone = false; });
    EXPECT_TRUE(world.run_until([&] { return gone.has_value(); }, 5s));
    return gone.value_or(false);
  }

  /// No log node accepts a checkpoint that an archiver has made.
  void spoil_the_archivers_checkpoints() {
    for (const Address& archiver : cluster.processes().at("archiver")) {
      world.tamper(archiver, [this](Message& message) {
        if (message.type != blobs::Put::kType) return;
        blobs::Put put = decode<blobs::Put>(message.body).value();
        ++put.sum;
        message.body = encode(put);
        ++spoilt_checkpoints;
      });
    }
  }

  /// Once the log has given up what is older than a few seconds.
  void lose_the_sources_archives() {
    world.run_for(6s);
    kill("archiver");
    for (const auto& [address, disk] : cluster.archive_disks()) {
      for (SourceIndex source = 0; source < cluster.instrument().sources.size(); ++source) {
        for (const store::Path& file : disk->find("")) {
          if (file.string().find(cluster.instrument().stream_of(source)) == std::string::npos)
            continue;
          disk->remove(file);
          disk->sync_directory(file.parent_path());
        }
      }
    }
    world.heal();
    world.run_for(3s);
  }

  /// What `halvard archive write-off` would order, for timing and all that it takes with it.
  std::vector<WriteOff> orders() {
    offline::Directories directories;
    for (const auto& [address, disk] : cluster.archive_disks()) {
      directories.archives.push_back({"archive", disk->after_power_cut(0)});
    }
    const offline::History history(cluster.instrument(), directories);
    const std::string stream = cluster.instrument().stream_of(kTimingSource);
    Offset end;
    while (end < history.end(stream) && !history.find(stream, end)) ++end;
    EXPECT_GT(end, Offset{});
    std::vector<WriteOff> all = offline::orders_for_lost_timing(history, {{}, end}, 1, "ada");
    // The sources' own streams were trimmed at other moments.
    for (WriteOff& order : all) {
      if (order.source != kTimingSource) order.pulses.end = order.pulses.end + 120;
    }
    return all;
  }

  void give(const std::vector<WriteOff>& all) {
    const auto passed = [&](const FrameState& frame_state) {
      return std::ranges::all_of(all,
                                 [&](const WriteOff& one) { return frame_state.has_passed(one); });
    };
    ASSERT_FALSE(cluster.await_frame_state(passed, 2s)) << "nothing was stuck";
    for (int tries = 0; tries < 20; ++tries) {
      const std::unique_ptr<Link> link = operator_env.dial(cluster.leader().value());
      link->send(root::WriteOffRequest{all});
      if (cluster.await_frame_state(passed, 500ms)) return;
    }
    FAIL() << "the orders were not carried out";
  }

  void expect_a_later_run_whole() {
    next_run();
    ASSERT_TRUE(cluster.finish(30s));
    const RunSummary& last = cluster.retired().rbegin()->second;
    EXPECT_EQ(last.audit, Audit::kEqual);
    EXPECT_TRUE(last.lost.empty());
    EXPECT_GT(last.exposure.pulses, 60U);
  }

  Cluster cluster{seeds_with(true, 1).front(), size_t{60} * 26,
                  [](Instrument& instrument) { instrument.barrier_pulses = 30; }};
  sim::World& world = cluster.world();
  Env& operator_env = world.add_client("ada");
  size_t spoilt_checkpoints = 0;
  /// When the roots died.
  Offset frames_end;
};

TEST_P(EveryCopyLost, OfUncountedTimingIsWrittenOffWithTheRunsInIt) {
  for (const std::string& role : GetParam()) kill(role);
  next_run();
  cluster.command({.kind = Kind::kSetMask, .mask = {{1, 3}}});
  next_run();
  lose_the_sources_archives();
  give(orders());
  expect_a_later_run_whole();

  ASSERT_EQ(cluster.retired().size(), 4U);
  for (const RunId id : {1, 2, 3}) {
    const RunSummary& run = cluster.retired().at(id);
    EXPECT_EQ(run.audit, Audit::kImpossible) << id;
    EXPECT_FALSE(run.lost.empty()) << id;
    EXPECT_EQ(run.lost.contains(kTimingSource), GetParam().front() == "root") << id;
  }
  EXPECT_EQ(cluster.retired().at(3).plan.title, "next");
}

INSTANTIATE_TEST_SUITE_P(WhileDown, EveryCopyLost,
                         testing::Values(std::vector<std::string>{"root"},
                                         std::vector<std::string>{"root", "node", "worker"},
                                         std::vector<std::string>{"node"}));

TEST_F(EveryCopyLost, OfEventsWhoseBinsWereNeverSavedIsWrittenOff) {
  const Address leader = cluster.leader().value();
  kill("root");
  world.tamper(leader, [&](Message& message) {
    sim::lose_runs_of(cluster.instrument().frame_stream(), message);
  });
  world.restart(leader);
  world.run_for(2s);
  const Frame shown = cluster.arrivals().back().second;
  ASSERT_TRUE(shown.complete);
  const Follower& saved_only = cluster.follower_of("gateway-0");
  const Follower& early = cluster.follower_of("gateway-1");
  ASSERT_GT(early.frame_state().next, saved_only.frame_state().next);
  kill("root");
  world.tamper(leader, {});
  lose_the_sources_archives();
  give(orders());
  expect_a_later_run_whole();

  const RunSummary& run = cluster.retired().at(1);
  EXPECT_EQ(run.audit, Audit::kImpossible);
  EXPECT_TRUE(contains(run.lost.at(1), shown.window.begin));
  const auto client = log::make_client(operator_env, cluster.logs().roster());
  std::optional<Frame> saved;
  const auto reader = client->read({cluster.instrument().frame_stream(), Offset{shown.seq - 1}},
                                   [&](const log::Delivery& entry) {
                                     if (!saved) saved = decode<Commit>(entry.head)->frame;
                                   });
  ASSERT_TRUE(world.run_until([&] { return saved.has_value(); }, 5s));
  EXPECT_TRUE(saved->given_up && !saved->complete);
  EXPECT_GT(cluster.restores_of("gateway-1"), cluster.restores_of("gateway-0"));
}

TEST_F(EveryCopyLost, OfTheLastFramesBeforeAPauseIsMadeUpForByACheckpoint) {
  cluster.command({.kind = Kind::kCloseSource, .name = "timing"});
  kill("source");
  world.run_for(6s);
  Offset end;
  ASSERT_TRUE(cluster.await_frame_state(
      [&](const FrameState& frame_state) { return (end = frame_state.next) > Offset{}; }, 1s));
  kill("root");
  world.run_for(6s);
  kill("gateway");
  cluster.lose_archive();
  world.heal();
  EXPECT_TRUE(cluster.await_frame_state(
      [&](const FrameState& frame_state) { return frame_state.next >= end; }, 5s));
}

TEST_F(EveryCopyLost, OfFramesLeavesTheLogThoseThatARootNeedsToStart) {
  EXPECT_TRUE(frames_outlast_roots_and_archives(store::Space::kPlenty));
}

TEST_F(EveryCopyLost, OfFramesThatAFullLogGaveUpIsMadeUpForByACheckpoint) {
  EXPECT_TRUE(frames_outlast_roots_and_archives(store::Space::kReserve));
  EXPECT_TRUE(last_frames_are_gone());
}

TEST_F(EveryCopyLost, OfFramesLeavesAFullLogThoseThatNoCheckpointCovers) {
  spoil_the_archivers_checkpoints();
  EXPECT_TRUE(frames_outlast_roots_and_archives(store::Space::kReserve));
  EXPECT_GT(spoilt_checkpoints, 0);
  EXPECT_FALSE(last_frames_are_gone());
}

TEST_F(EveryCopyLost, IsGuardedAgainstByAFullLogThatSaysWhyAndGoesOnWithTheNextCheckpoint) {
  const Address archiver = cluster.processes().at("archiver").front();
  const auto complains = [&] {
    return std::ranges::any_of(world.find<Role>(archiver)->report().problems,
                               [](const std::string& problem) {
                                 return problem.find("no checkpoint reaches") != std::string::npos;
                               });
  };
  spoil_the_archivers_checkpoints();
  world.run_for(7s);
  kill("root");
  cluster.logs().disk(0).space = store::Space::kReserve;
  EXPECT_TRUE(world.run_until(complains, 10s));
  for (const Address& one : cluster.processes().at("archiver")) world.tamper(one, {});
  EXPECT_TRUE(world.run_until([&] { return !complains(); }, 3s));
}

TEST_F(EveryCopyLost, OfALeadersFramesLeavesTheirLastNumberInTheNextLeadersFirst) {
  kill("root");
  world.heal();
  world.run_for(2s);
  const auto client = log::make_client(operator_env, cluster.logs().roster());
  uint64_t leap = 0;
  size_t leaders = 0;
  const auto reader = client->read(
      {cluster.instrument().frame_stream(), Offset{}}, [&](const log::Delivery& entry) {
        const Commit commit = decode<Commit>(entry.head).value();
        EXPECT_EQ(commit.earlier_leap.value_or(commit.leap), std::exchange(leap, commit.leap));
        leaders += commit.earlier_leap ? 1 : 0;
      });
  world.run_for(1s);
  EXPECT_GE(leaders, 2);
}

}  // namespace
}  // namespace halvard::system
