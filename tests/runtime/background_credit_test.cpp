#include "runtime/background_credit.hpp"

#include <gtest/gtest.h>

#include <array>

#include "sim/world.hpp"

namespace halvard {
namespace {

/// Endless background work, through a port that takes 1 ms for a step and has a round trip of 4 ms.
class BackgroundWork : public testing::Test {
 protected:
  struct Job {
    BackgroundCredit::Step step;
    Pending answer;
  };

  BackgroundWork() {
    for (Job& job : jobs) ask(job);
  }

  void ask(Job& job) {
    job.step = credit.request([this, &job] {
      most_in_flight = std::max(most_in_flight, ++in_flight);
      free_at = std::max(free_at, env.now()) + 1ms;
      longest_queue = std::max(longest_queue, free_at - env.now());
      job.answer = env.after(free_at - env.now() + 4ms + live_queue, [this, &job] {
        --in_flight;
        ++done;
        if (live_is_behind) credit.give_way();
        job.step.reset();
        ask(job);
      });
    });
  }

  /// How many steps end in a second, after one to settle.
  int steps_a_second() {
    world.run_for(1s);
    done = most_in_flight = 0;
    world.run_for(1s);
    return done;
  }

  sim::World world{1};
  Env& env = world.add_client("client");
  BackgroundCredit credit{env, 1, 64};
  std::array<Job, 100> jobs;
  Instant free_at;
  Duration live_queue{};
  Duration longest_queue{};
  bool live_is_behind = false;
  int in_flight = 0;
  int most_in_flight = 0;
  int done = 0;
};

TEST_F(BackgroundWork, FillsAnIdlePortAndKeepsItsQueueShort) {
  EXPECT_GT(steps_a_second(), 950);
  EXPECT_LT(longest_queue, 15ms);
}

TEST_F(BackgroundWork, HasOneStepUnderWayWhileOthersQueue) {
  world.run_for(1s);
  live_queue = 45ms;
  EXPECT_NEAR(steps_a_second(), 20, 2);
  EXPECT_EQ(most_in_flight, 1);
  live_queue = {};
  EXPECT_GT(steps_a_second(), 950);
}

TEST_F(BackgroundWork, RestsWhileLiveWorkIsBehindAndNeverStarves) {
  live_is_behind = true;
  EXPECT_NEAR(steps_a_second(), 6, 1);
  live_queue = 250ms;
  EXPECT_NEAR(steps_a_second(), 2, 1);
  live_queue = {};
  live_is_behind = false;
  EXPECT_GT(steps_a_second(), 900);
}

TEST_F(BackgroundWork, StepsThatAreWithdrawnOrAbandonedHoldNothingUp) {
  world.run_for(100ms);
  jobs = {};
  bool started = false;
  const BackgroundCredit::Step step = credit.request([&] { started = true; });
  EXPECT_FALSE(started);
  world.run_for(1ms);
  EXPECT_TRUE(started);
}

}  // namespace
}  // namespace halvard
