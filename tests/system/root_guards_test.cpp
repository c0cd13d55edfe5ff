// What the root does about a child that sends nonsense, a huge entry, and too many incomplete
// windows.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "compute/fold/bins.hpp"
#include "formats/tree_messages.hpp"
#include "pipeline/root/write_off.hpp"
#include "storage/log/messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using testing::IsEmpty;

struct Damage {
  std::string name;
  std::function<void(HistogramCounts&)> apply;
};

class ABadChild : public testing::TestWithParam<Damage> {};

TEST_P(ABadChild, IsStoodInForAndPoisonsNothing) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(seeds_with(true, 1).front(), 180);
  ASSERT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  cluster.command({.kind = Command::Kind::kStartRun});
  world.run_for(1s);
  world.tamper("sim/merger-0", [](Message& message) {
    std::ignore = dispatch(Message(message), [&](tree::Delta delta) {
      if (!delta.counts.histograms.empty()) GetParam().apply(delta.counts.histograms.back());
      message.body = encode(delta);
    });
  });
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_GT(cluster.roots_metric("refused_deltas_total"), 0);
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Each, ABadChild,
    testing::Values(Damage{"torn_bins", [](auto& bad) { bad.bins = Bytes::copy_of("torn"); }},
                    Damage{"another_size", [](auto& bad) { ++bad.size; }},
                    Damage{"unknown_histogram", [](auto& bad) { bad.id += 1000; }},
                    Damage{"events_without_a_place", [](auto& bad) { ++bad.outside; }}),
    [](const auto& damage) { return damage.param.name; });

/// The same counts, at 8 bytes for every bin.
Bytes widened(const HistogramCounts& histogram) {
  bins::PageWriter writer;
  for (uint32_t page = 0; page < bins::pages_for(histogram.size); ++page) {
    bins::WideCounts counts{};
    EXPECT_TRUE(bins::add_to(histogram, page * bins::kPageBins, counts));
    uint8_t* plane = writer.start({.bits = 64, .number = static_cast<uint16_t>(page)});
    for (const uint64_t count : counts) plane = store_bytes(plane, count);
  }
  return writer.finish();
}

/// The leader's link to the log takes 1.5 s over one frame, which is either small or of 8 MiB.
double takeovers_during_a_slow_commit(bool huge) {
  Cluster cluster(seeds_with(true, 1).front(), 180, [](Instrument& fine) {
    fine.settings.histograms.back().axis = Axis{Quantity::kTimeOfFlight, 0, 1 << 20, 1U << 20};
  });
  EXPECT_TRUE(cluster.start());
  sim::World& world = cluster.world();
  world.run_for(1s);
  const double before = cluster.roots_metric("takeovers_total");
  std::optional<std::pair<Pulse, Tallies>> sent;
  world.tamper("sim/merger-0", [&](Message& message) {
    std::ignore = dispatch(Message(message), [&](tree::Delta delta) {
      if (delta.counts.histograms.empty()) return;
      // Each root is sent its own copy.
      const std::pair which(delta.begin, delta.counts.tallies);
      if (!sent) sent = which;
      if (sent != which) return;
      HistogramCounts& fine = delta.counts.histograms.back();
      if (huge) fine.bins = widened(fine);
      message.body = encode(delta);
    });
  });
  EXPECT_TRUE(world.run_until([&] { return sent.has_value(); }, 1s));
  for (const Address& log : cluster.processes().at("log")) world.cut(cluster.leader().value(), log);
  world.run_for(1500ms);
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
  return cluster.roots_metric("takeovers_total") - before;
}

// Otherwise each root in turn would start on a run's final totals, and none would finish.
TEST(AHugeEntry, IsGivenTimeToCommit) {
  EXPECT_GT(takeovers_during_a_slow_commit(false), 0);
  EXPECT_EQ(takeovers_during_a_slow_commit(true), 0);
}

class WithMoreIncompleteWindowsThanARootHolds : public testing::Test {
 protected:
  static constexpr size_t kHeld = 20;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(1s);
    world.kill("source-left");
    world.run_for(8s);
    ASSERT_GT(cluster.roots_metric("incomplete_windows"), 3 * kHeld);
  }

  void expect_new_windows_for(std::chrono::seconds duration) {
    const auto newest = [this] {
      Pulse end;
      for (const auto& [at, frame] : cluster.arrivals()) {
        if (frame.events() > 0) end = std::max(end, frame.window.end);
      }
      return end;
    };
    const Pulse before = newest();
    const double takeovers = cluster.roots_metric("takeovers_total");
    world.run_for(duration);
    EXPECT_GE(newest(), before + 60 * duration.count() - 12);
    EXPECT_EQ(cluster.roots_metric("takeovers_total"), takeovers);
    EXPECT_EQ(cluster.roots_metric("held_incomplete_windows"), kHeld);
  }

  void expect_exact_after_healing() {
    Pulse shown;
    for (const auto& [at, frame] : cluster.arrivals()) shown = std::max(shown, frame.window.begin);
    world.heal();
    EXPECT_TRUE(cluster.await_frame_state(
        [shown](const FrameState& frame_state) {
          return frame_state.complete_before() >= shown && frame_state.open.size() < 3;
        },
        5s));
    world.run_for(std::max<Duration>(cluster.started_at() + kLength - world.now(), {}));
    EXPECT_TRUE(cluster.finish(5s));
    EXPECT_THAT(cluster.verdict(), IsEmpty());
  }

  /// Returns the archivers' disks as they were.
  std::map<Address, std::shared_ptr<sim::MemoryFileSystem>> lose_the_archived_frames() {
    world.run_for(7s);
    std::map<Address, std::shared_ptr<sim::MemoryFileSystem>> backups;
    for (const auto& [archiver, disk] : cluster.archive_disks()) {
      world.kill(archiver);
      backups[archiver] = disk->after_power_cut(0);
      for (const store::Path& file : disk->find("")) {
        if (file.string().find(cluster.instrument().frame_stream()) == std::string::npos) continue;
        disk->remove(file);
        disk->sync_directory(file.parent_path());
      }
    }
    for (const Address& archiver : cluster.processes().at("archiver")) world.restart(archiver);
    return backups;
  }

  bool says_that_frames_are_gone() {
    return std::ranges::any_of(cluster.tree_problems(), [](const std::string& problem) {
      return problem.find("until the archive gives their frames") != std::string::npos;
    });
  }

  /// Gives the orders that `halvard archive write-off` would, and waits until they are carried out.
  std::vector<WriteOff> write_the_lost_frames_off(const std::string& only = "") {
    Env& env = world.add_client("ada");
    const auto log = log::make_client(env, cluster.logs().roster());
    const Instrument& instrument = cluster.instrument();
    std::optional<Offset> lost_end;
    auto reader = log->read({.stream = instrument.frame_stream(),
                             .from = Offset{},
                             .on_gap = [&](const log::Gap& gap) { lost_end = gap.end; }},
                            [](const log::Delivery& /*entry*/) {});
    EXPECT_TRUE(world.run_until([&] { return lost_end.has_value(); }, 5s));
    std::optional<Pulse> reach;
    reader = log->read({instrument.frame_stream(), lost_end.value()}, [&](const auto& entry) {
      const Commit commit = decode<Commit>(entry.head).value();
      if (!reach && commit.frame && !commit.frame->correction) reach = commit.frame->window.end;
    });
    EXPECT_TRUE(world.run_until([&] { return reach.has_value(); }, 5s));
    const auto blobs = blobs::make_client(env, cluster.logs().roster());
    Follower follower(env, *log, *blobs, instrument, {}, /*with_bins=*/false);
    follower.hold_at_most(kHeld);
    world.run_for(500ms);
    std::vector<WriteOff> orders = root::orders_for_lost_frames(
        instrument, follower.frame_state(), {{}, lost_end.value()}, reach.value(), "ada");
    std::erase_if(orders, [&](const WriteOff& order) {
      return !only.empty() && instrument.sources[order.source].name != only;
    });
    const std::unique_ptr<Link> link = env.dial(cluster.leader().value());
    link->send(root::WriteOffRequest{orders});
    world.run_for(1s);
    world.heal();
    for (const WriteOff& order : orders) {
      EXPECT_TRUE(cluster.await_frame_state(
          [&](const FrameState& frame_state) { return frame_state.has_passed(order); }, 5s));
    }
    return orders;
  }

  void expect_only_these_lost(const std::vector<WriteOff>& orders) {
    EXPECT_TRUE(cluster.await_frame_state(
        [](const FrameState& frame_state) { return frame_state.open.size() < 3; }, 10s));
    EXPECT_FALSE(says_that_frames_are_gone());
    cluster.command({.kind = Command::Kind::kStopRun});
    world.run_for(300ms);
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(std::max<Duration>(cluster.started_at() + kLength - world.now(), {}));
    ASSERT_TRUE(cluster.finish(10s));
    std::map<SourceIndex, PulseRanges> ordered;
    for (const WriteOff& order : orders) add_range(ordered[order.source], order.pulses);
    const RunSummary& run = cluster.retired().at(1);
    EXPECT_EQ(run.lost, ordered);
    EXPECT_EQ(run.audit, Audit::kImpossible);
    for (const auto& [source, pulses, by, resume_at, runs] : orders) {
      EXPECT_EQ(run.exposure.of(source).pulses, run.exposure.pulses - (pulses.end - pulses.begin));
      EXPECT_THAT(run.gaps, testing::Contains(RunGap{source, pulses}));
      for (const auto& [at, frame] : cluster.arrivals())
        EXPECT_FALSE(frame.complete && pulses.contains(frame.window.begin));
    }
    EXPECT_EQ(cluster.retired().at(2).audit, Audit::kEqual);
    EXPECT_GT(cluster.retired().at(2).exposure.pulses, 60);
  }

  static constexpr auto kLength = 30s;
  Cluster cluster{seeds_with(true, 1).front(), 60 * kLength.count(), {}, kHeld};
  sim::World& world = cluster.world();
};

TEST_F(WithMoreIncompleteWindowsThanARootHolds, TheOtherSourcesFramesStillCome) {
  expect_new_windows_for(10s);
  expect_exact_after_healing();
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, TheyAreCorrectedByTheStandby) {
  const Address old_leader = cluster.leader().value();
  world.set_paused(old_leader, true);
  world.run_for(1s);
  world.set_paused(old_leader, false);
  world.run_for(1s);
  EXPECT_NE(cluster.leader(), old_leader);
  expect_new_windows_for(2s);
  expect_exact_after_healing();
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, TheyAreCorrectedFromACheckpoint) {
  cluster.command({.kind = Command::Kind::kStopRun});
  world.run_for(1s);
  cluster.command({.kind = Command::Kind::kStartRun});
  world.run_for(6s);
  for (const char* role : {"root", "gateway"}) {
    for (const Address& address : cluster.processes().at(role)) world.kill(address);
  }
  expect_exact_after_healing();
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, ASourceThatLeftLaterMayReturnFirst) {
  for (const Address& later : {Address("source-right"), cluster.processes().at("source").back()}) {
    world.kill(later);
    world.run_for(4s);
    const Pulse missed = cluster.arrivals().back().second.window.begin - 120;
    world.restart(later);
    world.run_for(3s);
    EXPECT_TRUE(cluster.await_frame_state(
        [&](const FrameState& frame_state) {
          return frame_state.open.outline(missed)->missing == std::vector<std::string>{"left"};
        },
        2s));
  }
  expect_exact_after_healing();
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, NewFramesComeWhileTheOldCannotBeRead) {
  const Offset old_end{cluster.arrivals().back().second.seq - 5};
  int withheld = 0;
  const auto withhold = [&](Message& message) {
    if (message.type != log::Subscribe::kType) return;
    const log::Subscribe asked = decode<log::Subscribe>(message.body).value();
    if (asked.stream != cluster.instrument().frame_stream() || asked.turn == 0 ||
        asked.from >= old_end)
      return;
    ++withheld;
    message = {log::Ping::kType, encode(log::Ping())};
  };
  for (const Address& root : cluster.processes().at("root")) world.tamper(root, withhold);
  world.restart("source-left");
  world.run_for(4s);
  expect_new_windows_for(8s);
  EXPECT_GT(withheld, 0);
  EXPECT_GT(cluster.roots_metric("incomplete_windows"), 5 * kHeld);
  for (const Address& root : cluster.processes().at("root")) world.tamper(root, {});
  // A reader asks again only over a new link.
  for (const Address& log : cluster.processes().at("log")) {
    world.kill(log);
    world.restart(log);
    world.run_for(500ms);
  }
  expect_exact_after_healing();
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, TheyWaitForARestoredCopyIfTheirFramesAreLost) {
  const auto backups = lose_the_archived_frames();
  world.restart("source-left");
  EXPECT_TRUE(world.run_until([this] { return says_that_frames_are_gone(); }, 5s));
  expect_new_windows_for(2s);
  EXPECT_GT(cluster.roots_metric("incomplete_windows"), 5 * kHeld);
  for (const auto& [archiver, disk] : backups) cluster.replace_archive(archiver, disk);
  expect_exact_after_healing();
  EXPECT_FALSE(says_that_frames_are_gone());
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, AWriteOffEndsTheirWaitForLostFrames) {
  lose_the_archived_frames();
  world.restart("source-left");
  ASSERT_TRUE(world.run_until([this] { return says_that_frames_are_gone(); }, 5s));
  const std::vector<WriteOff> orders = write_the_lost_frames_off();
  ASSERT_EQ(orders.size(), 1);
  expect_only_these_lost(orders);
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, OfTwoSourcesEachIsWrittenOffForLostFrames) {
  world.kill("source-right");
  lose_the_archived_frames();
  const std::vector<WriteOff> orders = write_the_lost_frames_off();
  ASSERT_EQ(orders.size(), 2);
  for (const Address& root : cluster.processes().at("root")) {
    world.kill(root);
    world.restart(root);
    world.run_for(1s);
  }
  expect_only_these_lost(orders);
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, NoneIsCompleteThatARestoreCameTooLateFor) {
  world.kill("source-right");
  const auto backups = lose_the_archived_frames();
  const std::vector<WriteOff> orders = write_the_lost_frames_off(/*only=*/"left");
  ASSERT_EQ(orders.size(), 1);
  for (const auto& [archiver, disk] : backups) cluster.replace_archive(archiver, disk);
  expect_only_these_lost(orders);
}

TEST_F(WithMoreIncompleteWindowsThanARootHolds, TheyAreCompleteOnceTheSourceIsClosed) {
  cluster.command({.kind = Command::Kind::kCloseSource, .name = "left"});
  EXPECT_TRUE(cluster.await_frame_state(
      [](const FrameState& frame_state) { return frame_state.open.empty(); }, 5s));
  expect_exact_after_healing();
}

}  // namespace
}  // namespace halvard::system
