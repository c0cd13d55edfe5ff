// Syncs that take seconds cost time, and stop nothing.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "system/cluster.hpp"

namespace halvard::system {
namespace {

struct Syncs {
  int log_ms = 0;
  int etcd_ms = 0;
};

class SlowSyncs : public testing::TestWithParam<Syncs> {};

TEST_P(SlowSyncs, LetARunFinishThoughEveryWriterRestarts) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 2)) {
    Cluster cluster(seed, 240);
    sim::World& world = cluster.world();
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(1s);
    for (size_t node = 0; node < cluster.logs().size(); ++node) {
      cluster.logs().disk(node).slowness = 1ms * GetParam().log_ms;
    }
    world.set_etcd_sync(1ms * GetParam().etcd_ms);
    world.run_for(1s);
    for (const char* role : {"ingest", "root"}) {
      for (const Address& address : cluster.processes().at(role)) world.kill(address);
    }
    world.heal();
    const std::optional<Duration> taken = cluster.finish(300s);
    if (!taken) cluster.print_reports();
    ASSERT_TRUE(taken) << "seed " << seed;
    EXPECT_GT(*taken, 5s) << "the syncs were not slow";
    EXPECT_THAT(cluster.verdict(), testing::IsEmpty()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(OfEitherStore, SlowSyncs,
                         testing::Values(Syncs{.log_ms = 8000}, Syncs{.etcd_ms = 1500},
                                         Syncs{.log_ms = 4000, .etcd_ms = 1000}));

}  // namespace
}  // namespace halvard::system
