// Any number of the log's and the archives' disks are full, slow or failing at once.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "serve/recount/recount.hpp"
#include "system/keeping.hpp"

namespace halvard::system {
namespace {

using Fired = std::map<std::string, uint64_t>;

void mend_all_disks(Cluster& cluster) {
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    cluster.logs().disk(node).space = store::Space::kPlenty;
    cluster.logs().disk(node).slowness = {};
  }
  for (const auto& [archiver, disk] : cluster.archive_disks()) cluster.archive_fault(archiver) = {};
  cluster.world().heal();
}

void trouble_some_disks(Cluster& cluster, Fired& fired) {
  sim::World& world = cluster.world();
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    sim::Disk& disk = cluster.logs().disk(node);
    const uint64_t choice = world.below(6);
    if (choice == 0) disk.space = store::Space::kFull;
    if (choice == 1) disk.space = store::Space::kReserve;
    if (choice == 2) disk.slowness = world.between(10ms, 1500ms);
    if (choice < 3) ++fired[choice == 2 ? "slow log" : "full log"];
  }
  for (const Address& archiver : cluster.processes().at("archiver")) {
    const uint64_t choice = world.below(6);
    cluster.archive_fault(archiver) = {.full = choice == 0, .fail_sync = choice == 1};
    if (choice == 2) world.set_slow(archiver, world.between(10ms, 500ms));
    if (choice < 3) ++fired[std::array{"full archive", "failing archive", "slow archive"}[choice]];
  }
}

void cut_the_disks_power(Cluster& cluster, Fired& fired) {
  for (const char* role : {"log", "archiver"}) {
    for (const Address& address : cluster.processes().at(role)) cluster.world().kill(address, true);
  }
  ++fired["power"];
}

void expect_each_run_on_two_archives(Cluster& cluster) {
  for (const Address& gone : cluster.processes().at("archiver")) {
    offline::Directories others;
    for (const auto& [archiver, disk] : cluster.archive_disks()) {
      if (archiver != gone) others.archives.push_back({"archive", disk->after_power_cut(0)});
    }
    offline::History history(cluster.instrument(), others);
    for (const auto& [id, summary] : cluster.retired()) {
      const offline::Run run = load_run(history, id, Duration::zero());
      EXPECT_TRUE(recount::compare(cluster.instrument(), run,
                                   recount::count_run(history, run, [](uint64_t) {}))
                      .equal())
          << "run " << id << " without " << gone;
    }
  }
}

TEST(DiskStorm, CostsTimeButNoEventAndNoCopy) {
  spdlog::set_level(spdlog::level::off);
  Fired fired;
  for (uint64_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed, 360);
    sim::World& world = cluster.world();
    ASSERT_TRUE(cluster.start());
    cluster.command({.kind = Command::Kind::kStartRun});
    while (world.now() < cluster.started_at() + 6s) {
      world.run_for(world.between({}, 500ms));
      trouble_some_disks(cluster, fired);
      world.run_for(world.between(50ms, 2s));
      if (world.below(4) == 0) cut_the_disks_power(cluster, fired);
      mend_all_disks(cluster);
    }
    EXPECT_THAT(cluster.finish(60s), testing::Optional(testing::Le(5s)));
    EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
    ASSERT_TRUE(world.run_until([&] { return storage_problems(cluster).empty(); }, 60s));
    world.run_for(3s);
    fired["run"] += cluster.retired().size();
    expect_each_run_on_two_archives(cluster);
  }
  for (const char* kind : {"slow log", "full log", "full archive", "failing archive",
                           "slow archive", "power", "run"}) {
    EXPECT_GT(fired[kind], 0U) << kind;
  }
}

}  // namespace
}  // namespace halvard::system
