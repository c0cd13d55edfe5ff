// Pieces that cannot get to where they should go.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "system/cluster.hpp"

namespace halvard::system {
namespace {

Duration longest_wait(const Cluster& cluster) {
  Duration longest{};
  for (const auto& [at, frame] : cluster.arrivals()) {
    if (frame.complete) longest = std::max(longest, at - cluster.closed_at(frame.window));
  }
  return longest;
}

TEST(ALogNodeThatIsCutOffFromTheOthers, HoldsUpNoWindow) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 4)) {
    Cluster cluster(seed, size_t{60} * 5);
    ASSERT_TRUE(cluster.start());
    cluster.world().run_for(500ms);
    for (const Address& other : cluster.processes().at("log")) {
      if (other != "log-0") cluster.world().cut("log-0", other);
    }
    cluster.world().run_for(4s);
    EXPECT_GT(cluster.logs().report(0).metrics["pieces_received_bytes_total"], 0);
    cluster.world().heal();
    ASSERT_TRUE(cluster.finish(5s));
    EXPECT_LT(to_seconds(longest_wait(cluster)), 0.25) << "seed " << seed;
    EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
  }
}

/// The longest wait while a source is cut off from all log nodes but one.
double wait_with_one_log_node(uint64_t seed, bool both_ways) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(seed, size_t{60} * 5);
  EXPECT_TRUE(cluster.start());
  cluster.world().run_for(500ms);
  for (const Address& log : cluster.processes().at("log")) {
    if (log != "log-0") cluster.world().cut("source-left", log);
    if (log != "log-0" && both_ways) cluster.world().cut(log, "source-left");
  }
  EXPECT_TRUE(cluster.finish(6s));
  EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
  return to_seconds(longest_wait(cluster));
}

TEST(ASourceThatReachesOnlyOneLogNode, SendsItsBatchesInline) {
  for (const uint64_t seed : seeds_with(true, 4)) {
    EXPECT_THAT(wait_with_one_log_node(seed, true),
                testing::AllOf(testing::Gt(0.25), testing::Lt(1.5)))
        << "seed " << seed;
  }
}

TEST(ASourceThatReachesOnlyOneLogNodeButHearsAll, SendsItsPiecesThroughThatOne) {
  for (const uint64_t seed : seeds_with(true, 4)) {
    EXPECT_THAT(wait_with_one_log_node(seed, false),
                testing::AllOf(testing::Gt(0.03), testing::Lt(1.5)))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace halvard::system
