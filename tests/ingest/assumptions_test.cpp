// Inputs that are false and look true. The promises assume that no source sends them, since each is
// identical to a true input with another right answer.

#include <gmock/gmock.h>

#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

/// Each entry of the stream, with the time at which it was read.
std::vector<std::pair<std::string, Instant>> history_of(IngestRig& rig, const std::string& source) {
  rig.world.run_for(1s);
  std::vector<std::pair<std::string, Instant>> history;
  for (const Seen& seen : rig.stream(source))
    history.emplace_back(encode(seen.record).text(), seen.at);
  return history;
}

/// A bank that sends pulse 0, and closes all before its next pulse with events, as it reckons it.
struct MisreckoningBank {
  MisreckoningBank(uint64_t next_with_events, uint64_t error) : next(next_with_events) {
    EXPECT_EQ(rig.send(life, tagged_batch(0, 1, 1, next + error)).fate, Outcome::kSaved);
  }

  Outcome::Fate go_on() { return rig.send(life, tagged_batch(next, 1, 1, next + 1)).fate; }

  IngestRig rig{1};
  Life& life = rig.connect("left");
  uint64_t next;
};

TEST(Assumed, AWrongWatermarkIsIdenticalToAnEmptyPulseUntilItsEventsCome) {
  MisreckoningBank right(2, 0);
  MisreckoningBank wrong(1, 1);
  const auto history = history_of(right.rig, "left");
  EXPECT_EQ(right.rig.stream("left").back().record.closed, Pulse{2});
  EXPECT_EQ(history, history_of(wrong.rig, "left"));

  EXPECT_EQ(right.go_on(), Outcome::kSaved);
  EXPECT_EQ(wrong.go_on(), Outcome::kRefused);
  wrong.rig.world.run_for(1s);
  EXPECT_EQ(wrong.rig.stream("left").back().record.gaps.shut_out, (PulseRanges{{{1}, {2}}}));
}

/// Pulses truly begin `delay` after whole periods. They are given `given_after` they began, with a
/// time that is `error` late.
auto history_of_timing(Duration delay, Duration given_after, Duration error) {
  constexpr Duration kPeriod = 16667us;
  IngestRig rig{1};
  rig.world.set_clocks("timing-0", {.name = 2});
  Life& timing = rig.connect("timing");
  const Instant start = rig.world.now();
  for (int64_t pulse = 0; pulse < 60; ++pulse) {
    const Instant began = start + delay + pulse * kPeriod;
    rig.world.run_for(began + given_after - rig.world.now());
    const Duration stated = began.time_since_epoch() + World::kWallOffset + error;
    const Pulse id{static_cast<uint64_t>(pulse)};
    timing.core->send({.pulses = {{id, stated.count()}}, .closed = id + 1});
  }
  auto history = history_of(rig, "timing");
  EXPECT_EQ(rig.windows().back().end, Pulse{60});
  return history;
}

TEST(Assumed, APulsesTimeThatIsSlightlyLateIsIdenticalToALaterPulses) {
  const auto wrong = history_of_timing(0ms, 16ms, 10ms);
  EXPECT_EQ(wrong, history_of_timing(10ms, 6ms, 0ms));
  EXPECT_NE(wrong, history_of_timing(0ms, 16ms, 0ms));
}

}  // namespace
}  // namespace halvard::sim
