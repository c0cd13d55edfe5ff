// Timing skips IDs, which cuts the windows short.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "system/cluster.hpp"

namespace halvard::system {
namespace {

void skip_every_fifth_id(Script& script) {
  const auto is_skipped = [](Pulse pulse) { return pulse.value % 5 == 4; };
  for (auto& [due, batch, era] : script.batches[kTimingSource]) {
    if (!batch.pulses.empty() && is_skipped(batch.pulses.front().pulse)) batch.pulses.clear();
  }
  for (auto& [pulse, truth] : script.pulses) {
    if (!is_skipped(pulse)) continue;
    truth.lost.insert(kTimingSource);
    truth.declared = truth.vetoed = false;
  }
}

TEST(ShortWindows, GoOutAsPartialOnTimeWhileNoEventsCome) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(0, 720);
  skip_every_fifth_id(cluster.script());
  for (SourceIndex source = 0; source < cluster.instrument().sources.size(); ++source) {
    if (!cluster.instrument().sources[source].has_events()) continue;
    for (auto& [due, batch, era] : cluster.script().batches[source]) {
      if (due > 1s) due = std::max<Duration>(due, 11s);
    }
  }
  ASSERT_TRUE(cluster.start());
  cluster.world().run_for(10s);

  size_t partial = 0;
  double longest_s = 0;
  Pulse published;
  for (const auto& [at, frame] : cluster.arrivals()) {
    if (frame.window.end <= published) continue;
    published = frame.window.end;
    partial += frame.complete ? 0 : 1;
    longest_s = std::max(longest_s, to_seconds(at - cluster.closed_at(frame.window)));
  }
  // Nine seconds have only 90 whole windows.
  EXPECT_GT(partial, 250);
  EXPECT_LT(longest_s, 0.3);
  EXPECT_TRUE(cluster.finish(20s));
  EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
}

}  // namespace
}  // namespace halvard::system
