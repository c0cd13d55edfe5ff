#include <gtest/gtest.h>

#include "pipeline/root/appender.hpp"
#include "sim/world.hpp"

namespace halvard::root {
namespace {

TEST(ALeap, DiffersInEachHistoryThoughAClockWasOnceFarAhead) {
  sim::World world(1);
  Env& env = world.add_client("root");
  const FrameState restored{.next = {100}, .leap = uint64_t{1} << 52};
  const uint64_t one = next_leap(env, restored);
  const uint64_t other = next_leap(env, restored);
  EXPECT_GT(std::min(one, other), restored.leap);
  EXPECT_GT(std::max(one, other) - std::min(one, other), 1'000'000U);
}

}  // namespace
}  // namespace halvard::root
