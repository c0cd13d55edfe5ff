// Pieces that cannot get to where they should go.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "storage/pieces/messages.hpp"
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

struct Isolation {
  double longest_wait = 0;
  size_t pieces_sent_again = 0;
};

/// A source is cut off from all log nodes but one.
Isolation with_one_log_node(uint64_t seed, const Address& reached, bool both_ways) {
  spdlog::set_level(spdlog::level::off);
  Isolation outcome;
  std::set<std::pair<uint64_t, uint32_t>> sent;
  Cluster cluster(seed, size_t{60} * 5);
  EXPECT_TRUE(cluster.start());
  cluster.world().run_for(500ms);
  cluster.world().tamper("source-left", [&](const Message& message) {
    std::ignore = dispatch(message, [&](const pieces::Put& put) {
      const pieces::Name& name = put.label.name;
      if (!sent.emplace(name.mark.sequence, name.stripe).second) ++outcome.pieces_sent_again;
    });
  });
  for (const Address& log : cluster.processes().at("log")) {
    if (log != reached) cluster.world().cut("source-left", log);
    if (log != reached && both_ways) cluster.world().cut(log, "source-left");
  }
  EXPECT_TRUE(cluster.finish(6s));
  EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
  outcome.longest_wait = to_seconds(longest_wait(cluster));
  return outcome;
}

TEST(ASourceThatReachesOnlyOneLogNode, SendsItsBatchesInline) {
  for (const uint64_t seed : seeds_with(true, 4)) {
    EXPECT_THAT(with_one_log_node(seed, "log-0", true).longest_wait,
                testing::AllOf(testing::Gt(0.25), testing::Lt(1.5)))
        << "seed " << seed;
  }
}

TEST(ASourceThatReachesOnlyOneLogNodeButHearsAll, SendsItsPiecesThroughThatOne) {
  for (const uint64_t seed : seeds_with(true, 4)) {
    // One of the two may relay all its pieces anyway.
    size_t sent_again = 0;
    for (const char* reached : {"log-0", "log-1"}) {
      const Isolation outcome = with_one_log_node(seed, reached, false);
      EXPECT_LT(outcome.longest_wait, 1.5) << "seed " << seed;
      sent_again += outcome.pieces_sent_again;
    }
    EXPECT_GT(sent_again, 0U) << "seed " << seed;
  }
}

}  // namespace
}  // namespace halvard::system
