#include "formats/transit.hpp"

#include <gtest/gtest.h>

namespace halvard {
namespace {

class ATransit : public testing::Test {
 protected:
  ATransit() { EXPECT_EQ(delay_ms(0s, 0s, 0s), 0); }

  /// The sender's two clocks and the receiver's have moved so far since the first news.
  double delay_ms(Duration steady, Duration wall, Duration here) {
    const HostTime sent = host_time((1'000'000s + wall).count(), Instant(70s + steady));
    return 1000 * to_seconds(transit.delay(sent, Instant(5s + here)));
  }

  Transit transit;
};

TEST_F(ATransit, MeasuresADelayThatLastsFromThePromptestNews) {
  EXPECT_EQ(delay_ms(1s, 1s, 900ms), 0);
  for (Duration sent = 2s; sent < 10s; sent += 1s) {
    EXPECT_NEAR(delay_ms(sent, sent, sent + 400ms), 500, 5);
  }
}

TEST_F(ATransit, TakesNoDriftForADelay) {
  for (Duration sent = 1s; sent < 1000s; sent += 1s) {
    ASSERT_EQ(delay_ms(sent, sent, sent + sent / 4000), 0);
  }
}

TEST_F(ATransit, TakesNoClockThatIsSetBackForADelay) {
  EXPECT_EQ(delay_ms(1s, 950ms, 1s), 0);
  EXPECT_EQ(delay_ms(2s, -60s, 2s), 0);
  EXPECT_NEAR(delay_ms(3s, -59s, 4s), 1000, 1);
}

TEST_F(ATransit, TakesNoSleepOfTheSenderForADelay) {
  EXPECT_EQ(delay_ms(1s, 60s, 60s), 0);
}

TEST_F(ATransit, StartsAfreshWithAnotherHost) {
  EXPECT_EQ(delay_ms(1s, 20s, 60s), 0);
}

TEST_F(ATransit, TakesWildTimes) {
  for (const int64_t time_ns : {INT64_MIN, INT64_MAX, INT64_MIN}) {
    EXPECT_EQ(transit.delay(HostTime{time_ns, time_ns}, Instant(9s)), Duration{});
  }
}

}  // namespace
}  // namespace halvard
