#include "pipeline/retention/errand.hpp"

#include <gtest/gtest.h>

#include "sim/world.hpp"

namespace halvard::retention {
namespace {

TEST(Errand, DoesNotWaitForAnArchiverThatFailsNorCountOnIt) {
  sim::World world(1);
  std::vector<std::unique_ptr<Link>> links;
  const auto add = [&](const Address& name, const archive::DeleteReply& reply) {
    world.add_client(name).listen([&links, reply](std::unique_ptr<Link> link) {
      link->on_message = [&own = *link, reply](const Message& /*request*/) { own.send(reply); };
      link->on_close = [](const std::string& /*reason*/) {};
      links.push_back(std::move(link));
    });
  };
  add("sound", {.done = true, .taken = {"one/bank"}});
  add("full", {.failure = "no space", .taken = {"one/bank"}});
  Env& env = world.add_client("exporter");
  const auto outcome_at = [&](const std::vector<Address>& archivers) {
    std::optional<bool> outcome;
    Errand errand(env, archivers, {}, [&](bool carried_out) { outcome = carried_out; });
    world.run_for(1s);
    return outcome;
  };
  EXPECT_EQ(outcome_at({"sound", "full"}), true);
  EXPECT_EQ(outcome_at({"full"}), false);
}

}  // namespace
}  // namespace halvard::retention
