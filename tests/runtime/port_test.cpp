#include "runtime/port.hpp"

#include <gtest/gtest.h>

#include <array>

#include "runtime/durations.hpp"
#include "sim/world.hpp"

namespace halvard {
namespace {

PathState path_with(const Address& peer, Duration queue) {
  return {.peer = peer,
          .round_trip = queue + 1ms,
          .least_round_trip = 1ms,
          .awaits_acknowledgement = true};
}

TEST(APath, HasTheQueueOfItsRoundTripOrOfItsOldestByte) {
  PathState path = path_with("a", 30ms);
  EXPECT_EQ(queue_on(path), 30ms);
  path.written_ago = 101ms;
  EXPECT_EQ(queue_on(path), 100ms);
}

TEST(APath, HasRoomAsSoonAsOneWriteIsAcknowledgedPromptly) {
  PathState path = path_with("a", 900ms);
  path.awaits_acknowledgement = false;
  path.written_ago = 3ms;
  EXPECT_EQ(queue_on(path), 2ms);
}

TEST(APath, ToASilentMachineIsNoQueue) {
  PathState path = path_with("a", {});
  path.written_ago = path.acknowledged_ago = 100ms;
  EXPECT_EQ(queue_on(path), 0ms);
  path.written_ago = path.acknowledged_ago = 1s;
  EXPECT_EQ(queue_on(path), std::nullopt);
}

TEST(APath, TakesNoDelayedAcknowledgementForAQueue) {
  for (const auto& [delay, queue] : std::map<Duration, std::optional<Duration>>{
           {1ms, 1ms}, {40ms, std::nullopt}, {100ms, 60ms}}) {
    PathState path = path_with("a", delay);
    path.sparse = true;
    EXPECT_EQ(queue_on(path), queue);
  }
}

class APort : public testing::Test {
 protected:
  void set_queues(Duration a, Duration b, Duration c) {
    paths = {path_with("a", a), path_with("b", b), path_with("c", c)};
    world.run_for(port::kShortQueue);
  }

  sim::World world{1};
  Env& env = world.add_client("client");
  std::vector<PathState> paths;
  Port port{env, [this] { return paths; }};
};

TEST_F(APort, HasRoomWhileOnlyOnePeersIsFull) {
  EXPECT_TRUE(port.has_room());
  set_queues(1s, 1ms, 2ms);
  EXPECT_TRUE(port.has_room());
  EXPECT_FALSE(port.has_room("a"));
  EXPECT_TRUE(port.has_room("unknown"));
  EXPECT_TRUE(port.allows_remedy({}));
}

TEST_F(APort, ThatIsFullAllowsARemedyOnlyForASilentPeer) {
  set_queues(100ms, 100ms, 2ms);
  EXPECT_FALSE(port.has_room());
  EXPECT_TRUE(port.has_room("c"));
  EXPECT_FALSE(port.allows_remedy(300ms));
  EXPECT_TRUE(port.allows_remedy(500ms));
}

/// Endless work, through a port that takes 1 ms for a step and has a round trip of 4 ms.
class WorkOnAPort : public testing::Test {
 protected:
  struct Job {
    Port::Turn turn;
    Pending answer;
  };
  struct Work {
    std::array<Job, 100> jobs;
    int done = 0;
  };

  void begin(Work& work, Urgency urgency) {
    for (Job& job : work.jobs) ask(work, job, urgency);
  }

  void ask(Work& work, Job& job, Urgency urgency) {
    job.turn = port.request(urgency, "peer", [this, &work, &job, urgency] {
      free_at = std::max(free_at, env.now()) + 1ms;
      longest_queue = std::max(longest_queue, queue());
      job.answer = env.after(queue() + 4ms, [this, &work, &job, urgency] {
        ++work.done;
        job.turn.reset();
        ask(work, job, urgency);
      });
    });
  }

  Duration queue() const { return std::max(free_at - env.now(), Duration{}) + live_queue; }

  /// Counts a second, after one to settle.
  void measure() {
    world.run_for(1s);
    rest.done = backlog.done = 0;
    longest_queue = {};
    world.run_for(1s);
  }

  sim::World world{1};
  Env& env = world.add_client("client");
  Instant free_at;
  Duration live_queue{};
  Duration longest_queue{};
  Port port{env, [this] { return std::vector{path_with("peer", queue())}; }};
  Work rest;
  Work backlog;
};

TEST_F(WorkOnAPort, FillsItWhileItIsIdleAndKeepsItsQueueShort) {
  begin(rest, Urgency::kRest);
  measure();
  EXPECT_GT(rest.done, 900);
  EXPECT_LT(longest_queue, 15ms);
}

TEST_F(WorkOnAPort, LeavesItToWhatIsMoreUrgent) {
  begin(rest, Urgency::kRest);
  begin(backlog, Urgency::kRestoring);
  measure();
  EXPECT_GT(backlog.done, 850);
  EXPECT_GT(rest.done, 0);
}

TEST_F(WorkOnAPort, RestsWhileLiveWorkFillsItAndNeverStarves) {
  begin(rest, Urgency::kRest);
  live_queue = 45ms;
  measure();
  EXPECT_NEAR(rest.done, 4, 2);
  live_queue = {};
  measure();
  EXPECT_GT(rest.done, 900);
}

TEST_F(WorkOnAPort, IsNotHeldUpByAStepWhosePeerIsPaused) {
  const Port::Turn stuck = port.request(Urgency::kRest, "paused", [] {});
  begin(rest, Urgency::kRest);
  world.run_for(port::kLongestTurn + 20ms);
  EXPECT_GT(rest.done, 0);
}

TEST_F(WorkOnAPort, IsNotHeldUpByStepsThatAreWithdrawnOrAbandoned) {
  begin(rest, Urgency::kRest);
  world.run_for(100ms);
  rest = {};
  bool started = false;
  const Port::Turn turn = port.request(Urgency::kRest, "peer", [&] { started = true; });
  EXPECT_FALSE(started);
  world.run_for(1ms);
  EXPECT_TRUE(started);
}

TEST(ASimulatedPort, IsFullWhileMoreIsSentThanItCarries) {
  sim::World world(1);
  Env& sender = world.add_client("sender");
  std::unique_ptr<Link> accepted;
  world.add_client("receiver").listen([&](std::unique_ptr<Link> link) {
    accepted = std::move(link);
  });
  world.set_bandwidth("receiver", 1e6);
  const std::unique_ptr<Link> link = sender.dial("receiver");
  const auto play = [&](size_t bytes_a_turn) {
    for (int turn = 0; turn < 100; ++turn) {
      world.run_for(10ms);
      link->send_packet({.body = {Bytes(std::vector<uint8_t>(bytes_a_turn))}});
    }
  };
  play(5'000);
  EXPECT_TRUE(sender.port().has_room());
  play(12'000);
  EXPECT_FALSE(sender.port().has_room());
  play(5'000);
  EXPECT_TRUE(sender.port().has_room());
}

}  // namespace
}  // namespace halvard
