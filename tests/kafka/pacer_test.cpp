#include "kafka/pacer.hpp"

#include <gtest/gtest.h>

#include "kafka/fixture.hpp"

namespace halvard::kafka {
namespace {

class Pacing : public testing::Test {
 public:
  void pulses(size_t lane, int first, int last) {
    for (int pulse = first; pulse <= last; ++pulse) {
      pacer.note_time(lane, kStartNs + (pulse * kPeriodNs), now);
    }
  }
  /// The first pulse that stays open.
  int64_t open() const { return (pacer.horizon(now, kNowNs) + 1 - kStartNs) / kPeriodNs; }

  Instant now;
  Pacer pacer{test_config(false), test_places(), now};
};

TEST_F(Pacing, WaitsForTheSlowestPartitionAndTheStatedDisorder) {
  pulses(kEventsA, 0, 50);
  pulses(kEventsB, 0, 20);
  EXPECT_EQ(open(), 19 - 3);
  pacer.set_ends({1, 1, 0, 0});
  EXPECT_EQ(pacer.next_to_read(), kEventsB);
  EXPECT_TRUE(pacer.holds_back(kEventsB, now));
  EXPECT_FALSE(pacer.holds_back(kEventsA, now));
}

TEST_F(Pacing, OneMessageFarAheadMovesNothing) {
  for (const size_t lane : {kEventsA, kEventsB}) {
    pulses(lane, 0, 20);
    pulses(lane, 9000, 9000);
    pulses(lane, 21, 21);
  }
  EXPECT_EQ(open(), 21 - 3);
}

TEST_F(Pacing, GoesOnWithoutAnIdlePartitionButNotWithoutAnUnreadOne) {
  now += 3s;
  pulses(kEventsA, 0, 50);
  EXPECT_EQ(open(), 49 - 3);
  pacer.set_ends({0, 0, 0, 1});
  EXPECT_LT(open(), 0);
  pacer.advance(kRuns, 1);
  now += 3s;
  EXPECT_EQ(open(), 10'000 - 3);
}

TEST_F(Pacing, GivesProducersTimeToComeBackAfterAnOutage) {
  pulses(kEventsA, 0, 20);
  pulses(kEventsB, 0, 20);
  now += 60s;
  pacer.note_outage(now);
  now += 9s;
  pulses(kEventsA, 21, 700);
  EXPECT_EQ(open(), 19 - 3);
}

}  // namespace
}  // namespace halvard::kafka
