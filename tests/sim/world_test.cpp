#include "sim/world.hpp"

#include <gtest/gtest.h>

namespace halvard::sim {
namespace {

/// A server that notes what it hears, and a link to it.
struct Pair {
  struct Server {
    std::vector<std::unique_ptr<Link>> links;
  };

  explicit Pair(uint64_t seed) : world(seed) {
    world.add("server", [this](Env& env) {
      auto server = std::make_shared<Server>();
      env.listen([this, &links = server->links](std::unique_ptr<Link> accepted) {
        accepted->on_message = [this](const Message& message) {
          EXPECT_TRUE(dispatch(message, [&](const Report& report) { heard += report.name; }));
        };
        links.push_back(std::move(accepted));
      });
      return server;
    });
    link = world.add_client("client").dial("server");
    link->on_close = [this](const std::string& /*reason*/) { closed = true; };
  }

  void say(const std::string& text) {
    for (const char letter : text) link->send(Report{.name = {letter}});
    world.run_for(100ms);
  }

  World world;
  std::unique_ptr<Link> link;
  std::string heard;
  bool closed = false;
};

TEST(World, PausesAndCutsHoldMessagesInOrder) {
  Pair pair(1);
  pair.say("ab");
  pair.world.set_paused("server", true);
  pair.say("cd");
  pair.world.cut("client", "*");
  pair.world.set_paused("server", false);
  pair.say("ef");
  EXPECT_EQ(pair.heard, "ab");
  pair.world.heal();
  pair.say("g");
  EXPECT_EQ(pair.heard, "abcdefg");
  EXPECT_FALSE(pair.closed);
}

TEST(World, OnlyASilentDeathGoesUnnoticed) {
  for (const bool silently : {false, true}) {
    Pair pair(2);
    pair.say("a");
    pair.world.kill("server", silently);
    pair.say("b");
    EXPECT_EQ(pair.closed, !silently);
    pair.world.restart("server");
    pair.say("c");
    EXPECT_TRUE(pair.closed);
    EXPECT_EQ(pair.heard, "a");
  }
}

TEST(World, ANewRateHoldsForWhatIsAlreadyOnTheWire) {
  Pair pair(3);
  pair.world.set_bandwidth_at_once("server", 1e3);
  pair.link->send(Report{.name = std::string(10'000, 'b')});
  pair.world.run_for(1s);
  pair.world.set_bandwidth_at_once("server", 1e4);
  pair.world.run_for(850ms);
  EXPECT_EQ(pair.heard.size(), 0);
  pair.world.run_for(100ms);
  EXPECT_EQ(pair.heard.size(), 10'000);
}

TEST(World, LinksShareALimitedWire) {
  Pair pair(3);
  pair.world.set_bandwidth("server", 1e6);
  const std::unique_ptr<Link> other = pair.world.add_client("other").dial("server");
  other->send(Report{.name = std::string(900'000, 'a')});
  pair.link->send(Report{.name = std::string(100'000, 'b')});
  pair.world.run_for(170ms);
  EXPECT_EQ(pair.heard.size(), 0);
  pair.world.run_for(800ms);
  EXPECT_EQ(pair.heard.size(), 100'000);
  pair.world.run_for(40ms);
  EXPECT_EQ(pair.heard.size(), 1'000'000);
}

TEST(World, ASeedRepeatsItsRun) {
  const auto fingerprint = [](uint64_t seed) {
    Pair pair(seed);
    pair.say("abc");
    return pair.world.fingerprint();
  };
  EXPECT_EQ(fingerprint(3), fingerprint(3));
  EXPECT_NE(fingerprint(3), fingerprint(4));
}

}  // namespace
}  // namespace halvard::sim
