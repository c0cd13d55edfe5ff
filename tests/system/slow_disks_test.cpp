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

void set_syncs(Cluster& cluster, const Syncs& syncs) {
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    cluster.logs().disk(node).slowness = 1ms * syncs.log_ms;
  }
  cluster.world().set_etcd_sync(1ms * syncs.etcd_ms);
}

class SlowSyncs : public testing::TestWithParam<Syncs> {};

TEST_P(SlowSyncs, LetEveryFrameCompleteThoughEveryWriterRestarts) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : seeds_with(true, 1)) {
    Cluster cluster(seed, 240);
    sim::World& world = cluster.world();
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(1s);
    set_syncs(cluster, GetParam());
    world.run_for(1s);
    for (const char* role : {"ingest", "root"}) {
      for (const Address& address : cluster.processes().at(role)) world.kill(address);
    }
    world.heal();
    const Instant restarted = world.now();
    const auto is_complete = [last = cluster.script().pulses.rbegin()->first](const auto& frames) {
      return frames.open.empty() && frames.published > last;
    };
    ASSERT_TRUE(cluster.await_frame_state(is_complete, 300s)) << "seed " << seed;
    EXPECT_GT(world.now() - restarted, 5s) << "the syncs were not slow";
    set_syncs(cluster, {});
    world.run_for(30s);
    ASSERT_TRUE(cluster.finish(60s)) << "seed " << seed;
    EXPECT_THAT(cluster.verdict(), testing::IsEmpty()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(OfEitherStore, SlowSyncs,
                         testing::Values(Syncs{.etcd_ms = 1500}, Syncs{.etcd_ms = 3000},
                                         Syncs{.log_ms = 4000, .etcd_ms = 1000}));

}  // namespace
}  // namespace halvard::system
