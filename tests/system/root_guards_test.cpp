// What the root does about a child that sends nonsense, a huge entry, and too many incomplete
// windows.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "compute/fold/bins.hpp"
#include "formats/tree_messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

using testing::Contains;
using testing::HasSubstr;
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

class AtTheLimitOfIncompleteWindows : public testing::Test {
 protected:
  static constexpr size_t kLimit = 20;

  void SetUp() override {
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(1s);
    world.kill("source-left");
    world.run_for(3s);
    expect_frames_to_wait(10s);
  }

  void expect_frames_to_wait(Duration duration) {
    const size_t frames = cluster.arrivals().size();
    const double takeovers = cluster.roots_metric("takeovers_total");
    world.run_for(duration);
    EXPECT_EQ(cluster.arrivals().size(), frames);
    EXPECT_EQ(cluster.roots_metric("takeovers_total"), takeovers);
    EXPECT_EQ(cluster.roots_metric("incomplete_windows"), kLimit);
    EXPECT_THAT(world.find<Role>(cluster.leader().value())->report().problems,
                Contains(HasSubstr("new frames wait")));
  }

  Cluster cluster{seeds_with(true, 1).front(), size_t{60} * 15, {}, kLimit};
  sim::World& world = cluster.world();
};

TEST_F(AtTheLimitOfIncompleteWindows, FramesWaitThroughATakeoverUntilTheSourceReturns) {
  const Address old_leader = cluster.leader().value();
  world.set_paused(old_leader, true);
  world.run_for(1s);
  world.set_paused(old_leader, false);
  world.run_for(1s);
  EXPECT_NE(cluster.leader(), old_leader);
  expect_frames_to_wait(2s);
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

TEST_F(AtTheLimitOfIncompleteWindows, OpenBugTheOtherSourcesFramesStillCome) {
  const size_t frames = cluster.arrivals().size();
  world.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(cluster.arrivals().size(), frames), "frames");
}

TEST_F(AtTheLimitOfIncompleteWindows, FramesGoOnOnceTheSourceIsClosed) {
  const Pulse held = cluster.arrivals().back().second.window.end;
  cluster.command({.kind = Command::Kind::kCloseSource, .name = "left"});
  EXPECT_TRUE(cluster.await_frame_state(
      [&](const FrameState& frame_state) {
        return frame_state.open.empty() && frame_state.published > held + 600;
      },
      5s));
  world.heal();
  EXPECT_TRUE(cluster.finish(5s));
  EXPECT_THAT(cluster.verdict(), IsEmpty());
}

}  // namespace
}  // namespace halvard::system
