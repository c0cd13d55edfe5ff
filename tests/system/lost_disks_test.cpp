#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "serve/recount/recount.hpp"
#include "system/keeping.hpp"

namespace halvard::system {
namespace {

TEST(EveryDisk, IsLostInTurnUnderLoadAndEveryRunStillRecounts) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(seeds_with(true, 1).front(), size_t{60} * 50,
                  [](Instrument& instrument) { instrument.barrier_pulses = 30; });
  sim::World& world = cluster.world();
  ASSERT_TRUE(cluster.start());
  const auto lose_in_a_run = [&](const std::function<void()>& lose) {
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(500ms);
    lose();
    world.run_for(50ms);
    ASSERT_TRUE(world.run_until([&] { return storage_problems(cluster).empty(); }, 20s));
    cluster.command({.kind = Command::Kind::kStopRun});
    world.run_for(300ms);
  };
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    lose_in_a_run([&] {
      cluster.logs().replace_disk(node);
      world.heal();
    });
  }
  for (const Address& archiver : cluster.processes().at("archiver")) {
    lose_in_a_run([&] { cluster.lose_archive(archiver); });
  }
  ASSERT_LT(world.now() - cluster.started_at(), 50s) << "the load ended first";
  ASSERT_TRUE(cluster.finish(40s));
  EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
  world.run_for(3s);

  ASSERT_EQ(cluster.retired().size(), cluster.logs().size() + cluster.archive_disks().size());
  for (const Address& gone : cluster.processes().at("archiver")) {
    offline::Directories others;
    for (const auto& [archiver, disk] : cluster.archive_disks()) {
      if (archiver != gone) others.archives.push_back({"archive", disk->after_power_cut(0)});
    }
    offline::History history(cluster.instrument(), others);
    for (const auto& [id, summary] : cluster.retired()) {
      const offline::Run run = load_run(history, id, Duration::zero());
      const recount::Verdict verdict = recount::compare(
          cluster.instrument(), run, recount::count_run(history, run, [](uint64_t) {}));
      EXPECT_TRUE(verdict.equal() && verdict.events > 0) << "run " << id << " without " << gone;
    }
  }
}

}  // namespace
}  // namespace halvard::system
