// When a lane calls for a stand-in, with children that deliver nothing.

#include "tree/lane.hpp"

#include <gtest/gtest.h>

#include <list>

#include "sim/world.hpp"

namespace halvard::tree {
namespace {

/// Answers every message with the same word.
struct IdleChild {
  IdleChild(Env& env, Alive word) {
    env.listen([this, word](std::unique_ptr<Link> link) {
      link->on_message = [&parent = *link, word](const Message& /*any*/) { parent.send(word); };
      links.push_back(std::move(link));
    });
  }
  std::vector<std::unique_ptr<Link>> links;
};

class ThreeLanes : public testing::Test {
 protected:
  void start(Alive word) {
    for (const char* child : {"home", "other"}) {
      world_.add(child, [word](Env& env) { return std::make_shared<IdleChild>(env, word); });
    }
    const Subscribe all{ShareSet::all(1, 3), {Pulse{0}, Pulse{0}, Pulse{0}}};
    for (const Share share : all.set.shares) {
      lanes_.emplace_back(env_, Route{all.set.with({share}), {"home", "other"}}, all, peers_, true,
                          [](const Delta& /*delta*/) {});
    }
    world_.run_for(1s);
  }

  double ms_until_stand_in() {
    const Instant begin = world_.now();
    lanes_.front().set_available(Pulse{6});
    EXPECT_TRUE(world_.run_until([&] { return lanes_.front().stand_in().has_value(); }, 10s));
    return to_seconds(world_.now() - begin) * 1e3;
  }

  void make_all_late() {
    for (Lane& lane : lanes_) lane.set_available(Pulse{6});
  }

  sim::World world_{1};
  Env& env_ = world_.add_client("parent");
  PeerGroup peers_{Level::kNodes};
  std::list<Lane> lanes_;
};

TEST_F(ThreeLanes, ASilentChildIsReplacedAtTheDeadline) {
  start({});
  world_.set_paused("home", true);
  EXPECT_NEAR(ms_until_stand_in(), 30, 2);
}

TEST_F(ThreeLanes, SoIsANodeWhoseWorkersAreAllLate) {
  start({.stuck = true});
  EXPECT_NEAR(ms_until_stand_in(), 30, 2);
}

TEST_F(ThreeLanes, ABusyChildGetsLonger) {
  start({});
  EXPECT_NEAR(ms_until_stand_in(), 315, 20);
}

TEST_F(ThreeLanes, AChildThatFallsSilentWhileBusyIsSoonReplaced) {
  start({});
  world_.after(100ms, [this] { world_.set_paused("home", true); });
  EXPECT_NEAR(ms_until_stand_in(), 130, 20);
}

TEST_F(ThreeLanes, ASilentChildWithABacklogGetsAsLongAsABusyOne) {
  start({});
  peers_.backlog_pulses = 5;
  world_.set_paused("home", true);
  EXPECT_NEAR(ms_until_stand_in(), 315, 20);
}

TEST_F(ThreeLanes, ChildrenThatAreAllBusyGetLongest) {
  start({.stuck = true});
  make_all_late();
  EXPECT_NEAR(ms_until_stand_in(), 2015, 20);
}

TEST_F(ThreeLanes, ChildrenThatAreAllSilentGetThreeDeadlines) {
  start({});
  world_.set_paused("home", true);
  make_all_late();
  EXPECT_NEAR(ms_until_stand_in(), 90, 2);
}

}  // namespace
}  // namespace halvard::tree
