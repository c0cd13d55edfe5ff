#include <gtest/gtest.h>

#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"
#include "source/memory_spool.hpp"

namespace halvard::sim {
namespace {

TEST(ASpoolOfReadings, ReplacesNoNewerOneThoughTheWallClockWentBack) {
  for (const bool is_overtaken : {false, true}) {
    SpoolFiles files;
    IngestRig rig(1);
    const std::string sensor = rig.instrument.sources.back().sensors.at(0).name;
    Life& timing = rig.connect("timing");
    uint64_t pulse = 0;
    const auto play = [&] {
      rig.play(timing, pulse, pulse + 120);
      pulse += 120;
    };
    bool spools = false;
    rig.world.add("probe", [&](Env& env) -> std::shared_ptr<void> {
      const SourceOptions options{.name = "sensors", .ingests = rig.ingests};
      if (!spools) return std::shared_ptr<SourceCore>(make_source_core(env, options, {}));
      return std::shared_ptr<SourceCore>(
          source::make_spooled_core(env, std::make_shared<MemorySpool>(files),
                                    {1 << 20, source::SpoolOptions::kReadings}, options, {}));
    });
    const auto begin_life = [&](bool with_spool) {
      rig.world.kill("probe");
      spools = with_spool;
      rig.world.restart("probe");
      rig.world.run_for(1us);
    };
    play();
    for (const bool with_spool : {is_overtaken, !is_overtaken}) {
      rig.world.kill("probe");
      with_spool ? rig.world.cut("probe", "*") : rig.world.mend("probe", "*");
      begin_life(with_spool);
      rig.world.find<SourceCore>("probe")->send(
          {.readings = {{.name = sensor, .value = with_spool ? 4.0 : 300.0}}});
      play();
    }
    rig.world.kill("probe");
    rig.world.mend("probe", "*");
    files.identity.empty_ns = INT64_MAX;
    begin_life(true);
    play();
    rig.world.run_for(1s);

    std::vector<Reading> saved;
    for (const Seen& seen : rig.stream("sensors"))
      std::ranges::copy(seen.record.readings, std::back_inserter(saved));
    ASSERT_EQ(saved.size(), 2);
    EXPECT_EQ(saved.back().value, 4);
    EXPECT_EQ(saved.back().placement == Placing::kUnplaced, is_overtaken);
  }
}

}  // namespace
}  // namespace halvard::sim
