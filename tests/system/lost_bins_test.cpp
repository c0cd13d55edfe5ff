// Frames that are published, and whose bins do not reach the frame stream.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "formats/summary_stream.hpp"
#include "formats/tree_messages.hpp"
#include "log/lost_runs.hpp"
#include "storage/log/messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using Kind = Command::Kind;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class LostBins : public testing::Test {
 protected:
  void start(bool stand_in) {
    spdlog::set_level(spdlog::level::off);
    cluster.emplace(seeds_with(stand_in, 1).front(), size_t{60} * 14);
    ASSERT_TRUE(cluster->start());
    cluster->command({.kind = Kind::kStartRun});
    world().run_for(1s);
  }

  sim::World& world() { return cluster->world(); }

  void lose_bins_of(const Address& root) {
    lose_entries(root, cluster->instrument().frame_stream());
  }

  void lose_entries(const Address& root, const std::string& stream) {
    world().tamper(root, [this, stream](Message& message) {
      if (losing) sim::lose_runs_of(stream, message);
    });
  }

  /// Leaves one root, which publishes without saving any bins.
  void start_losing() {
    leader = cluster->leader().value();
    for (const Address& root : cluster->processes().at("root")) {
      if (root != leader) world().kill(root);
    }
    lose_bins_of(leader);
  }

  void restart_the_root() {
    world().kill(leader);
    losing = false;
    world().restart(leader);
  }

  Report report() { return world().find<Role>(leader)->report(); }

  void expect_all_made_good(double least_refolded) {
    world().heal();
    EXPECT_TRUE(cluster->finish(30s));
    EXPECT_GE(cluster->roots_metric("refolded_frames_total"), least_refolded);
    EXPECT_THAT(cluster->verdict(), IsEmpty());
  }

  std::optional<Cluster> cluster;
  Address leader;
  bool losing = true;
};

TEST_F(LostBins, DelayNoFrameAndTheStandbyMakesThemAgain) {
  start(true);
  const Address first = cluster->leader().value();
  lose_bins_of(first);
  world().run_for(3s);
  EXPECT_NE(cluster->leader().value(), first);
  losing = false;
  for (const auto& [at, frame] : cluster->arrivals()) {
    EXPECT_LE(to_seconds(at - cluster->closed_at(frame.window)), 0.1) << frame.seq;
  }
  expect_all_made_good(3);
}

TEST_F(LostBins, DelayNoPictureThoughTheLeaderChanges) {
  start(true);
  const Address first = cluster->leader().value();
  for (const Address& root : cluster->processes().at("root")) lose_bins_of(root);
  for (int window = 0; window < 15; ++window) {
    if (window == 5) world().set_paused(first, true);
    world().run_for(90ms);
    const uint64_t shown = cluster->arrivals().back().second.seq;
    world().run_for(10ms);
    EXPECT_GE(cluster->follower_of("gateway-1").frame_state().next.value, shown) << window;
  }
  EXPECT_GT(cluster->follower_of("gateway-1").frame_state().next,
            cluster->follower_of("gateway-0").frame_state().next + 12);
  losing = false;
  expect_all_made_good(0);
}

TEST_F(LostBins, AreReadFromTheLogOnlyByAGatewayThatIsNotSentThem) {
  std::vector<bool> with_bins;
  start(true);
  world().run_for(1s);
  world().tamper("gateway-1", [&](const Message& message) {
    std::ignore = dispatch(message, [&](const log::Subscribe& wish) {
      if (wish.stream == cluster->instrument().frame_stream() && wish.turn != 0 &&
          (with_bins.empty() || with_bins.back() != wish.slice.whole)) {
        with_bins.push_back(wish.slice.whole);
      }
    });
  });
  for (const Address& root : cluster->processes().at("root")) world().cut(root, "gateway-1");
  for (int window = 0; window < 10; ++window) {
    const uint64_t shown = cluster->arrivals().back().second.seq;
    world().run_for(50ms);
    EXPECT_GE(cluster->follower_of("gateway-1").frame_state().next.value, shown) << window;
    world().run_for(50ms);
  }
  world().heal();
  world().run_for(4s);
  EXPECT_THAT(with_bins, testing::ElementsAre(true, false));
  world().tamper("gateway-1", [](const Message& /*message*/) {});
  expect_all_made_good(0);
}

TEST_F(LostBins, OfAFencedRootAreNotShownUnlessABugIsPlanted) {
  for (const Bug bug : {Bug::kNone, Bug::kEarlyBinsByNumber}) {
    start(true);
    planted_bug = bug;
    losing = true;
    lose_entries(cluster->leader().value(), summary_stream(cluster->instrument()));
    for (const Address& root : cluster->processes().at("root")) {
      if (root != cluster->leader()) world().cut(root, "gateway-1");
    }
    world().run_for(1s);
    losing = false;
    planted_bug = Bug::kNone;
    world().heal();
    EXPECT_TRUE(cluster->finish(30s));
    EXPECT_EQ(cluster->verdict().empty(), bug == Bug::kNone);
  }
}

// More than a standby keeps, with windows that came in several frames of different shares.
TEST_F(LostBins, AreMadeAgainThroughCorrectionsBinningsAndRuns) {
  start(false);
  start_losing();
  for (const char* late : {"sim/worker-004", "source-left", "sim/node-00"}) {
    world().set_paused(late, true);
    world().run_for(700ms);
    const Axis axis{Quantity::kTimeOfFlight, 0, 16000, 8};
    cluster->command({.kind = Kind::kSetHistogram, .histogram = {.name = "extra", .axis = axis}});
    world().run_for(700ms);
    world().set_paused(late, false);
    cluster->command({.kind = Kind::kStopRun});
    world().run_for(500ms);
    cluster->command({.kind = Kind::kStartRun});
    world().run_for(500ms);
  }
  EXPECT_GT(report().metrics["unsaved_frames"], root::RecentSummaries::kKept);
  EXPECT_THAT(cluster->retired(), IsEmpty());
  restart_the_root();
  expect_all_made_good(root::RecentSummaries::kKept);
}

TEST_F(LostBins, AreReportedWhileTheyCannotBeMadeAndFramesGoOn) {
  start(false);
  start_losing();
  world().run_for(500ms);
  world().set_paused("sim/worker-004", true);
  restart_the_root();
  const size_t before = cluster->arrivals().size();
  world().run_for(4s);
  EXPECT_GT(cluster->arrivals().size(), before + 30);
  EXPECT_THAT(report().problems, Contains(HasSubstr("are being folded again")));
  expect_all_made_good(4);
}

TEST_F(LostBins, AreNotTakenFromAChildThatCountsOtherwise) {
  start(true);
  start_losing();
  world().run_for(500ms);
  const Pulse published = cluster->arrivals().back().second.window.end;
  int damaged = 0;
  for (const Address& merger : cluster->processes().at("merger")) {
    world().tamper(merger, [&](Message& message) {
      std::ignore = dispatch(Message(message), [&](tree::Delta delta) {
        if (delta.end != published || damaged++ > 0) return;
        delta.counts.tallies += {.saved = 1, .masked = 1};
        message.body = encode(delta);
      });
    });
  }
  restart_the_root();
  expect_all_made_good(4);
  EXPECT_GT(damaged, 0);
}

// Storms find this too, but seldom.
TEST_F(LostBins, APlantedBugThatSavesThemBeforeTheirSummaryIsCaught) {
  start(true);
  planted_bug = Bug::kBinsSavedBeforeCommit;
  lose_entries(cluster->leader().value(), summary_stream(cluster->instrument()));
  world().run_for(1s);
  losing = false;
  planted_bug = Bug::kNone;
  EXPECT_TRUE(cluster->finish(30s));
  EXPECT_THAT(cluster->verdict(), Contains(HasSubstr("is out of order")));
}

TEST(AFrameStreamWithoutSummaries, IsCarriedOn) {
  constexpr uint64_t kOldCommits = 100;
  Cluster cluster(seeds_with(true, 1).front(), 180);
  sim::World& world = cluster.world();
  for (const Address& root : cluster.processes().at("root")) world.kill(root);
  {
    const auto client = log::make_client(world.add_client("old-root"), cluster.logs().roster());
    std::optional<Offset> end;
    const auto writer = client->write(cluster.instrument().frame_stream(),
                                      {[&](Offset next, const auto& /*last*/) { end = next; },
                                       [&](Offset committed) { end = committed; }});
    ASSERT_TRUE(world.run_until([&] { return end.has_value(); }, 5s));
    for (uint64_t count = 0; count < kOldCommits; ++count) {
      writer->append({.head = encode(Commit()), .body = encode(CommitBody())});
    }
    ASSERT_TRUE(world.run_until([&] { return end == Offset{kOldCommits}; }, 5s));
  }
  world.heal();
  ASSERT_TRUE(cluster.start());
  world.run_for(1s);
  world.kill(cluster.leader().value());
  world.run_for(1s);
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_GT(cluster.arrivals().front().second.seq, kOldCommits);
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

}  // namespace
}  // namespace halvard::system
