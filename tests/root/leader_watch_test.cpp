#include "pipeline/root/leader_watch.hpp"

#include <gtest/gtest.h>

#include "model/instrument/names.hpp"
#include "sim/world.hpp"

namespace halvard::root {
namespace {

/// A standby beside a leader that speaks, and none of whose summaries commits.
class StuckLeaderTest : public testing::Test {
 protected:
  StuckLeaderTest() {
    leader.listen([this](std::unique_ptr<Link> link) { links.push_back(std::move(link)); });
  }

  /// The seconds until the takeover, if the third window comes so much too late.
  double takeover_after(Duration stall) {
    const Instant since = world.now();
    std::optional<Instant> taken_at;
    LeaderWatch watch(standby, instrument, 1, waits,
                      [&](std::string_view /*why*/) { taken_at = taken_at.value_or(world.now()); });
    for (Duration time = 10ms; time < 4s && !taken_at; time += 10ms) {
      world.run_for(10ms);
      for (const auto& link : links) link->send(LeaderProgress{.publishing = true});
      const bool stalled = time > 200ms && time < 300ms + stall;
      if (time % 100ms != 0ms || stalled) continue;
      watch.update({.gathered_before = Pulse{}, .window_at = world.now()});
    }
    return to_seconds(taken_at.value_or(world.now()) - since);
  }

  sim::World world{1};
  Instrument instrument{.name = "test"};
  Env& leader = world.add_client(address_in("test", process_name("root", 0)));
  Env& standby = world.add_client(address_in("test", process_name("root", 1)));
  std::vector<std::unique_ptr<Link>> links;
  LeaderWatch::Waits waits{instrument.window_period(), world.now()};
};

TEST_F(StuckLeaderTest, AStallThatTheWaitGrowsToCoverDoesNotStartItAgain) {
  waits.for_log.double_up(250ms, world.now());
  EXPECT_NEAR(takeover_after(400ms), 0.95, 0.1);
}

TEST_F(StuckLeaderTest, ALongerStallDoes) {
  waits.for_log.double_up(250ms, world.now());
  EXPECT_GT(takeover_after(1s), 2);
}

}  // namespace
}  // namespace halvard::root
