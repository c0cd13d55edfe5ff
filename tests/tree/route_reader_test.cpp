// When a route reader calls for a stand-in and lets it go, with children that deliver after set
// delays.

#include "pipeline/tree/route_reader.hpp"

#include <gtest/gtest.h>

#include <list>

#include "sim/world.hpp"

namespace halvard::tree {
namespace {

constexpr uint32_t kLanes = 5;
constexpr uint64_t kWindowPulses = 6;

/// Sends each subscriber every window that it wants, `delay` after the window has closed.
struct Child {
  struct Subscription {
    std::unique_ptr<Link> link;
    std::vector<Share> shares;
    Pulse next;
  };

  Child(Env& process, const std::vector<Instant>& closed) : env(process), closed_at(closed) {
    env.listen([this](std::unique_ptr<Link> link) {
      const auto one = subscriptions.insert(subscriptions.end(), {std::move(link)});
      one->link->on_close = [this, one](const std::string& /*reason*/) {
        subscriptions.erase(one);
      };
      one->link->on_message = [this, one](const Message& message) {
        EXPECT_TRUE(dispatch(
            message,
            [&](Subscribe order) {
              one->shares = order.set.shares;
              one->next = order.frontier.front();
              ++subscribed;
            },
            [&](Skip skip) { one->next = std::max(one->next, skip.pulse); }));
      };
    });
    tick();
  }

  void tick() {
    for (Subscription& one : subscriptions) {
      const uint64_t window = one.next.value / kWindowPulses;
      if (one.shares.empty() || window >= closed_at.size()) continue;
      if (env.now() < closed_at[window] + delay) continue;
      one.link->send(Delta{one.next, one.next + kWindowPulses, one.shares});
      one.next = one.next + kWindowPulses;
      ++sent;
    }
    ticking = env.after(1ms, [this] { tick(); });
  }

  Env& env;
  const std::vector<Instant>& closed_at;
  std::list<Subscription> subscriptions;
  Duration delay = 2ms;
  size_t subscribed = 0;
  size_t sent = 0;
  Pending ticking;
};

class FiveLanes : public testing::Test {
 protected:
  static Address name(uint32_t number) { return fmt::format("child-{}", number % kLanes); }
  Child& child(uint32_t number) { return *world_.find<Child>(name(number)); }

  void SetUp() override {
    world_.set_latency(100us, 200us);
    const Subscribe all{ShareSet::all(1, kLanes), std::vector(kLanes, Pulse{0})};
    for (uint32_t i = 0; i < kLanes; ++i) {
      world_.add(name(i), [this](Env& env) { return std::make_shared<Child>(env, closed_at_); });
    }
    for (uint32_t i = 0; i < kLanes; ++i) {
      const Route route{all.set.with({Share{i}}),
                        {name(i), name(i + 1), name(i + 2), name(i + 3), name(i + 4)}};
      route_readers_.emplace_back(env_, route, all, peers_, true,
                                  RouteReader::Events{[this](const Delta& delta) { take(delta); }});
    }
    play(20);
  }

  void take(const Delta& delta) {
    EXPECT_EQ(std::exchange(next_[delta.shares.front()], delta.end), delta.begin);
    longest_ = std::max(longest_, world_.now() - closed_at_[delta.begin.value / kWindowPulses]);
  }

  /// Returns the longest wait for a delta meanwhile, in ms.
  double play(size_t windows) {
    longest_ = {};
    for (size_t i = 0; i < windows; ++i) {
      closed_at_.push_back(world_.now());
      const Pulse end{closed_at_.size() * kWindowPulses};
      for (RouteReader& route_reader : route_readers_)
        route_reader.set_available(end, backlog_ ? end + kWindowPulses : Pulse{});
      world_.run_for(100ms);
    }
    return to_seconds(longest_) * 1e3;
  }

  void expect_nothing_owed() {
    for (const auto& [share, next] : next_)
      EXPECT_EQ(next.value, closed_at_.size() * kWindowPulses);
  }

  sim::World world_{1};
  Env& env_ = world_.add_client("parent");
  std::vector<Instant> closed_at_;
  std::map<Share, Pulse> next_;
  Duration longest_{};
  /// Whether windows are overdue when they reach the log.
  bool backlog_ = false;
  PeerGroup peers_{Level::kNodes};
  std::list<RouteReader> route_readers_;
};

TEST_F(FiveLanes, ASilentChildCostsOneHedgeAndThenNothing) {
  world_.set_paused(name(0), true);
  EXPECT_NEAR(play(1), 22, 4);
  EXPECT_LT(play(30), 4);
  EXPECT_EQ(route_readers_.front().stand_in(), name(1));
  EXPECT_EQ(peers_.budget.spent(), 1);
  expect_nothing_owed();
}

TEST_F(FiveLanes, SoDoesASlowOne) {
  child(0).delay = 60ms;
  EXPECT_NEAR(play(1), 22, 4);
  EXPECT_LT(play(60), 4);
  EXPECT_EQ(peers_.budget.spent(), 1);
  expect_nothing_owed();
}

TEST_F(FiveLanes, StandInsThatAreAsSlowAreLeftBehind) {
  for (uint32_t i = 0; i < 2; ++i) child(i).delay = 40ms;
  play(3);
  EXPECT_LT(play(30), 4);
  EXPECT_EQ(route_readers_.front().stand_in(), name(2));
}

TEST_F(FiveLanes, AClosedLinkCostsNoWait) {
  world_.kill(name(0));
  EXPECT_LT(play(10), 4);
  expect_nothing_owed();
}

TEST_F(FiveLanes, AStandInThatFailsTooCostsOneMoreHedge) {
  world_.set_paused(name(0), true);
  play(5);
  world_.set_paused(name(1), true);
  EXPECT_LT(play(5), 30);
  EXPECT_EQ(route_readers_.front().stand_in(), name(2));
  expect_nothing_owed();
}

TEST_F(FiveLanes, AHomeThatReturnsSendsNoBacklogAndIsSoonLeftAlone) {
  world_.set_paused(name(0), true);
  play(20);
  const size_t before = child(0).sent;
  world_.set_paused(name(0), false);
  play(1);
  EXPECT_LE(child(0).sent - before, 3);
  play(RouteReader::kWindowsToReturn - 2);
  EXPECT_TRUE(route_readers_.front().stand_in());
  play(3);
  EXPECT_FALSE(route_readers_.front().stand_in());
  expect_nothing_owed();
}

TEST_F(FiveLanes, ChildrenThatAreAllSlowGetNoStandIns) {
  for (uint32_t i = 0; i < kLanes; ++i) child(i).delay = 400ms + i * 50ms;
  EXPECT_NEAR(play(40), 600, 3);
  for (uint32_t i = 0; i < kLanes; ++i) EXPECT_EQ(child(i).subscribed, 1);
}

TEST_F(FiveLanes, InABacklogOnlyAChildThatFallsFarBehindGetsAStandIn) {
  backlog_ = true;
  child(0).delay = 300ms;
  play(30);
  EXPECT_EQ(peers_.budget.spent(), 0);
  child(0).delay = 5s;
  EXPECT_LT(play(40), 1100);
  EXPECT_EQ(route_readers_.front().stand_in(), name(1));
}

TEST_F(FiveLanes, AMajorityThatFailsIsStoodInForInTheEnd) {
  for (uint32_t i = 0; i < 4; ++i) world_.set_paused(name(i), true);
  play(9);
  EXPECT_EQ(peers_.budget.spent(), 0);
  play(50);
  expect_nothing_owed();
}

TEST_F(FiveLanes, AStandInThatWasNotNeededGoesAtOnce) {
  world_.cut(name(0), "parent");
  world_.cut(name(1), "parent");
  world_.after(40ms, [this] { world_.mend(name(0), "parent"); });
  world_.after(45ms, [this] { world_.mend(name(1), "parent"); });
  play(1);
  EXPECT_TRUE(route_readers_.front().stand_in());
  play(1);
  EXPECT_FALSE(route_readers_.front().stand_in());
}

TEST_F(FiveLanes, WhilePausedNobodyIsLate) {
  route_readers_.front().set_paused(true);
  play(20);
  route_readers_.front().set_paused(false);
  play(1);
  EXPECT_EQ(peers_.budget.spent(), 0);
  expect_nothing_owed();
}

// A merger's parent has it skip what another merger has given.
TEST(ARouteThatIsAheadOfShare0, PassesItsIdleWindowsAfterShare0HasSkippedSome) {
  for (const Pulse skipped : {Pulse{6}, Pulse{12}}) {
    sim::World world(1);
    Subscribe all{ShareSet::all(1, 2), {Pulse{0}, Pulse{12}}};
    all.told_from = Pulse{0};
    PeerGroup peers{Level::kNodes};
    RouteReader reader(world.add_client("parent"), {all.set.with({Share{1}}), {"child"}}, all,
                       peers, true, {});
    reader.skip_to(skipped);
    Delta busy{.begin = skipped, .end = Pulse{12}, .shares = {Share{0}}, .width = 2};
    if (busy.begin < busy.end) reader.tell(busy);
    Delta idle{.begin = Pulse{12}, .end = Pulse{18}, .shares = {Share{0}}, .width = 1};
    reader.tell(idle);
    EXPECT_EQ(idle.shares, all.set.shares);
  }
}

}  // namespace
}  // namespace halvard::tree
