#include <gmock/gmock.h>

#include "system/cluster.hpp"

namespace halvard::system {
namespace {

TEST(PresetsOfCounts, StopEachRunOfAScanAsSoonAsTheFirst) {
  constexpr RunId kRuns = 4;
  Cluster cluster(seeds_with(true, 1).front(), 600);
  ASSERT_TRUE(cluster.start());
  cluster.world().run_for(1s);
  for (RunId id = 1; id <= kRuns; ++id) {
    cluster.command({.kind = Command::Kind::kStartRun, .preset = {.counts = 1}});
    const auto has_stopped = [id](const FrameState& frame_state) {
      return frame_state.runs.contains(id) && frame_state.runs.at(id).plan.end;
    };
    ASSERT_TRUE(cluster.await_frame_state(has_stopped, 2s));
  }
  ASSERT_TRUE(cluster.finish(30s));
  EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
  ASSERT_EQ(cluster.retired().size(), kRuns);
  for (const auto& [id, run] : cluster.retired())
    EXPECT_LE(run.exposure.periods(), 3 * cluster.instrument().window_pulses) << id;
}

}  // namespace
}  // namespace halvard::system
