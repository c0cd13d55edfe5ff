#include "sdk/source/flight_limit.hpp"

#include <gtest/gtest.h>

namespace halvard::source {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

class FlightLimitTest : public testing::Test {
 protected:
  /// Keeps a path full for `length`. Its parcels take `delay`, or longer if they queue.
  void fill(Duration length, Duration delay, double bytes_per_second) {
    for (const Instant end = now_ + length; now_ < end;) {
      const Duration queued(static_cast<int64_t>(1e9 * limit.bytes() / bytes_per_second));
      const Duration took = std::max(delay, queued);
      now_ += took / static_cast<int64_t>(limit.bytes() / kMiB);
      limit.observe(now_, took, kMiB, limit.bytes());
    }
  }

  FlightLimit limit;

 private:
  Instant now_;
};

TEST_F(FlightLimitTest, GrowsToFillALongPath) {
  fill(2s, 200ms, 1e9);
  EXPECT_EQ(limit.bytes(), kMaxFlightBytes);
}

TEST_F(FlightLimitTest, KeepsTheQueueOfANarrowPathShort) {
  limit.observe(Instant(), 5ms, kMiB, kMiB);
  fill(5s, 5ms, 200e6);
  EXPECT_LT(limit.bytes(), 12 * kMiB);
}

TEST_F(FlightLimitTest, GrowsAgainOnAPathThatHasBecomeSlowerForGood) {
  fill(1s, 5ms, 10e9);
  fill(5s, 200ms, 1e9);
  EXPECT_EQ(limit.bytes(), 4 * kMiB);
  fill(8s, 200ms, 1e9);
  EXPECT_EQ(limit.bytes(), kMaxFlightBytes);
}

}  // namespace
}  // namespace halvard::source
