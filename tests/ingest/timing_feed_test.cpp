#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "log/actors.hpp"

namespace halvard::sim {
namespace {

TEST(AnIngestThatMissedTiming, FindsItAgainThoughNoArchiveAnswers) {
  Disk archive;
  IngestRig rig(1, 2, {}, {.archivers = {"archiver"}});
  rig.world.add("archiver", [&](Env& env) -> std::shared_ptr<void> {
    return std::make_shared<log::ArchivingActor>(env, rig.logs.roster(),
                                                 rig.instrument.stream_of(kTimingSource), archive);
  });
  Life& timing = rig.connect("timing");
  rig.play(timing, 1000, 1060);
  const Address active = rig.serving("timing");
  const Address standby = rig.ingests[active == rig.ingests[0] ? 1 : 0];
  rig.world.cut(standby, "*");
  rig.world.cut("*", standby);
  rig.play(timing, 1060, 3060);
  rig.world.kill("archiver");
  bool in_log = false;
  const auto client = log::make_client(rig.world.add_client("reader"), rig.logs.roster());
  const auto reader = client->read({rig.instrument.stream_of(kTimingSource), Offset{1500}},
                                   [&](const log::Delivery& /*entry*/) { in_log = true; });
  rig.world.run_for(1s);
  ASSERT_FALSE(in_log) << "what the standby missed was not trimmed";
  rig.world.mend(standby, "*");
  rig.world.mend("*", standby);
  rig.world.kill(active);
  rig.play(timing, 3060, 3420);

  rig.connect("sensors", {});
  rig.play(timing, 3420, 3480);
  rig.world.run_for(100ms);
  EXPECT_GE(rig.stream("sensors").back().record.closed, Pulse{3474});
}

}  // namespace
}  // namespace halvard::sim
