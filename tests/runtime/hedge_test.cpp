#include "runtime/hedge.hpp"

#include <gtest/gtest.h>

#include <list>

#include "runtime/peer_delays.hpp"
#include "sim/world.hpp"

namespace halvard {
namespace {

class Hedging : public testing::Test {
 protected:
  Hedge::Work work() {
    return {[this](Instant /*since*/) { return moving; }, [this] { ++asked; }};
  }

  sim::World world{1};
  Env& env = world.add_client("client");
  Patience usual{10ms, 80ms};
  HedgeBudget budget{100};
  bool moving = false;
  int asked = 0;
};

TEST_F(Hedging, TheWaitDoublesUpToItsLimitUntilTheWorkIsDone) {
  Hedge hedge(env, usual, budget, work());
  for (const Duration wait : {10ms, 20ms, 40ms, 80ms, 80ms}) {
    const Instant from = world.now();
    ASSERT_TRUE(world.run_until([&, before = asked] { return asked > before; }, 1s));
    EXPECT_NEAR(to_seconds(world.now() - from), to_seconds(wait), 0.002);
  }
  hedge.finish();
  world.run_for(1s);
  EXPECT_EQ(asked, 5);
  EXPECT_GT(usual.value(), 10ms);
}

TEST_F(Hedging, OneOutageRaisesTheWaitOnlyOnceHoweverMuchWorkItHeldUp) {
  Patience patience(10ms, 2s);
  std::list<Hedge> hedges;
  for (int count = 0; count < 100; ++count) hedges.emplace_back(env, patience, budget, work());
  world.run_for(3s);
  for (Hedge& hedge : hedges) hedge.finish();
  EXPECT_LE(patience.value(), 50ms);
}

TEST_F(Hedging, WorkInAMovingQueueIsNotLate) {
  moving = true;
  const Hedge hedge(env, usual, budget, work());
  world.run_for(1s);
  EXPECT_EQ(asked, 0);
  moving = false;
  world.run_for(15ms);
  EXPECT_EQ(asked, 1);
}

TEST_F(Hedging, TheBudgetAllowsItsBurstATenthOfTheWorkAndALittleWithTime) {
  HedgeBudget small(4);
  const auto spend_all = [&] {
    int count = 0;
    while (small.spend(world.now())) ++count;
    return count;
  };
  EXPECT_EQ(spend_all(), 4);
  for (int done = 0; done < 25; ++done) small.earn();
  EXPECT_EQ(spend_all(), 2);
  world.run_for(250ms);
  EXPECT_EQ(spend_all(), 2);
  world.run_for(100s);
  EXPECT_EQ(spend_all(), 4);
  EXPECT_EQ(small.spent(), 12U);
}

class Delays : public testing::Test {
 protected:
  std::set<Address> slow() const { return delays.slow(peers); }

  sim::World world{1};
  PeerDelays delays{world.add_client("client"), 10ms};
  const std::vector<Address> peers{"a", "b", "c"};
};

TEST_F(Delays, APeerThatAnswersPromptlyIsSlowIfWhatItPassesOnIsLate) {
  for (const Address& peer : peers) delays.asked(peer, 1);
  world.run_for(1ms);
  EXPECT_EQ(delays.owing_for("b"), 1ms);
  for (const Address& peer : peers) delays.answered(peer, 1);
  EXPECT_EQ(delays.owing_for("b"), Duration{});
  delays.passed_on("a", 5ms);
  delays.passed_on("b", 80ms);
  EXPECT_EQ(slow(), std::set<Address>{"b"});
}

TEST_F(Delays, APeerIsSlowWhileItOwesAnAnswerAndIsForgivenLater) {
  for (const Address& peer : peers) delays.asked(peer, 1);
  world.run_for(1ms);
  delays.answered("a", 1);
  delays.answered("b", 1);
  world.run_for(5ms);
  EXPECT_TRUE(slow().empty());
  world.run_for(60s);
  EXPECT_EQ(slow(), std::set<Address>{"c"});
  delays.answered("c", 1);
  world.run_for(4 * PeerDelays::kHalfLife);
  EXPECT_EQ(slow(), std::set<Address>{"c"});
  world.run_for(PeerDelays::kHalfLife);
  EXPECT_TRUE(slow().empty());
}

TEST_F(Delays, InAnOverloadNoneIsSlow) {
  for (const Address& peer : peers) delays.asked(peer, 1);
  world.run_for(150ms);
  EXPECT_TRUE(slow().empty());
}

TEST_F(Delays, AFailureCountsAtOnce) {
  delays.failed("b");
  EXPECT_EQ(slow(), std::set<Address>{"b"});
}

TEST_F(Delays, AQueueMovesOnlyByAnswersToEarlierRequests) {
  const Instant since = world.now();
  for (const uint64_t request : {1U, 2U, 3U}) delays.asked("a", request);
  world.run_for(1ms);
  EXPECT_FALSE(delays.moved_since("a", 2, since));
  delays.answered("a", 1);
  EXPECT_TRUE(delays.moved_since("a", 2, since));
  EXPECT_FALSE(delays.moved_since("a", 2, world.now()));
  delays.answered("a", 3);
  EXPECT_FALSE(delays.moved_since("a", 2, since));
}

}  // namespace
}  // namespace halvard
