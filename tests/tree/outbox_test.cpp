#include "pipeline/tree/outbox.hpp"

#include <gtest/gtest.h>

#include "sim/world.hpp"

namespace halvard::tree {
namespace {

TEST(AnOutbox, SumsOnlyPiecesOfOneSize) {
  for (const uint32_t size : {99U, 100U, 101U}) {
    sim::World world(1);
    Env& env = world.add_client("child");
    size_t sent = 0;
    world.tamper("child", [&](const Message& /*delta*/) { ++sent; });
    const std::unique_ptr<Link> parent = env.dial("parent");
    bool broken = false;
    Outbox outbox(env, *parent, {ShareSet::all(1, 2), {Pulse{0}, Pulse{0}}}, 1s,
                  [&] { broken = true; });
    for (const auto& [share, bins] : {std::pair(0U, 100U), {1U, size}}) {
      Delta piece{Pulse{0}, Pulse{6}, {Share{share}}};
      piece.counts.histograms.push_back({.size = bins});
      outbox.add(std::move(piece), env.now());
    }
    world.run_for(1ms);
    EXPECT_EQ(broken, size != 100);
    EXPECT_EQ(sent, size == 100 ? 1 : 0);
  }
}

}  // namespace
}  // namespace halvard::tree
