#include "adapters/kafka/pacer.hpp"

#include <gtest/gtest.h>

#include "kafka/fixture.hpp"

namespace halvard::kafka {
namespace {

class Pacing : public testing::Test {
 public:
  void pulses(size_t lane, int first, int last) {
    for (int pulse = first; pulse <= last; ++pulse) {
      const int64_t time_ns = kStartNs + (pulse * kPeriodNs);
      pacer->note(lane, time_ns, std::min(time_ns, kStartNs + (700 * kPeriodNs)), now, now_ns);
    }
  }
  static int64_t after(int64_t time_ns) { return (time_ns + 1 - kStartNs) / kPeriodNs; }
  /// The first pulse that may not be numbered yet.
  int64_t shown(const Review& review = {}) {
    pacer->allow(review, now, now_ns);
    return after(pacer->step(now, now_ns).horizon_ns);
  }
  void renew(Duration hold = {}) {
    pacer.emplace(test_instrument(), test_config(true), Checkpoint{test_places()}, now, now + hold);
  }
  void SetUp() override { renew(); }

  Instant now;
  int64_t now_ns = kNowNs;
  std::optional<Pacer> pacer;
};

TEST_F(Pacing, WaitsForTheSlowestPartitionAndTheStatedDisorder) {
  pulses(kEventsA, 0, 50);
  pulses(kEventsB, 0, 20);
  EXPECT_EQ(shown(), 19 - 3);
  pacer->set_ends({1, 1, 0, 0});
  EXPECT_EQ(pacer->next_to_read(now, false), kEventsB);
  pacer->advance(kEventsB, 1);
  EXPECT_EQ(pacer->next_to_read(now, false), kEventsA);
  EXPECT_EQ(pacer->next_to_read(now, true), std::nullopt) << "it holds nothing back";
}

TEST_F(Pacing, BeyondAStopNothingIsNumberedNorReadIntoACrowdedMemory) {
  pulses(kEventsA, 0, 50);
  pulses(kEventsB, 0, 20);
  pacer->set_ends({1, 1, 0, 0});
  pacer->stop_at(kStartNs + (30 * kPeriodNs) - 1);
  EXPECT_EQ(pacer->next_to_read(now, true), kEventsB) << "earlier runs may wait for it";
  pulses(kEventsB, 21, 40);
  EXPECT_EQ(shown(), 30);
  EXPECT_EQ(pacer->next_to_read(now, false), kEventsB);
  EXPECT_EQ(pacer->next_to_read(now, true), std::nullopt);
  EXPECT_LT(pacer->reckon(now, now_ns, true).unread_from_ns, kStartNs + (30 * kPeriodNs));
}

TEST_F(Pacing, OneMessageFarAheadMovesNothing) {
  for (const size_t lane : {kEventsA, kEventsB}) {
    pulses(lane, 0, 20);
    pulses(lane, 9000, 9000);
    pulses(lane, 21, 21);
  }
  EXPECT_EQ(shown(), 21 - 3);
}

TEST_F(Pacing, GoesOnWithoutAnUnusedPartitionButNotWithoutAnUnreadOne) {
  now += 10s;
  pulses(kEventsA, 0, 50);
  EXPECT_EQ(shown(), 49 - 3);
  pacer->set_ends({0, 0, 0, 1});
  EXPECT_LT(shown(), 0);
  pacer->advance(kRuns, 1);
  now += 10s;
  EXPECT_EQ(shown(), 49) << "no further than the messages";
}

TEST_F(Pacing, ClosesTheSamePulsesWhateverItsOwnClockSays) {
  for (const int64_t error : {-3600, 3600}) {
    renew();
    now_ns = kStartNs + (error * 10 * kPeriodNs);
    pulses(kEventsA, 0, 50);
    pulses(kEventsB, 0, 50);
    EXPECT_EQ(shown(), 49 - 3);
    now += 20s;
    EXPECT_EQ(shown(), 49) << "a planned stop must not be passed early";
  }
}

TEST_F(Pacing, GivesProducersTimeToComeBackAfterAnOutage) {
  renew(10s);
  pulses(kEventsA, 0, 20);
  pulses(kEventsB, 0, 20);
  EXPECT_LT(shown(), 0) << "a run's start may be on its way too";
  now += 11s;
  pulses(kEventsA, 21, 700);
  EXPECT_EQ(shown(), 699 - 3);
}

TEST_F(Pacing, BelievesNoLeapWhileThePartitionHasMoreToSay) {
  for (const int64_t stamp_lead : {0, 80}) {
    renew();
    pacer->set_ends({1, 0, 0, 0});
    pulses(kEventsB, 0, 600);
    pulses(kEventsA, 0, 20);
    for (int wild = 0; wild < 100; ++wild) {
      pacer->note(kEventsA, kStartNs + (100 * kPeriodNs),
                  kStartNs + ((20 + stamp_lead) * kPeriodNs), now, now_ns);
    }
    EXPECT_EQ(shown(), 20 - 3);
    pulses(kEventsA, 21, 30);
    EXPECT_EQ(shown(), 29 - 3);
    pulses(kEventsA, 200, 599);
    EXPECT_EQ(shown(), 598 - 3) << "a real gap is believed in the end";
  }
}

TEST_F(Pacing, WaitsForUnreadReadingsAlthoughOneSensorsClockIsFast) {
  const int64_t fast_ns = now_ns + Duration(3600s).count();
  pacer->note(kMotion, fast_ns, fast_ns, now, now_ns);
  pacer->note(kMotion, fast_ns + 1, fast_ns + 1, now, now_ns);
  pulses(kEventsA, 0, 600);
  pulses(kEventsB, 0, 600);
  pacer->set_ends({1, 1, 1, 0});
  EXPECT_EQ(pacer->next_to_read(now, false), kMotion);
  EXPECT_LT(shown(), 0);
}

TEST_F(Pacing, AFewMessagesFromAFastClockCloseNothing) {
  now_ns = kStartNs + (21 * kPeriodNs);
  const int64_t fast_ns = now_ns + Duration(3600s).count();
  for (const size_t lane : {kEventsA, kEventsB}) {
    pulses(lane, 0, 20);
    for (int count = 0; count < 5; ++count) pacer->note(lane, fast_ns, fast_ns, now, now_ns);
  }
  EXPECT_EQ(shown(), 19 - 3);
}

TEST_F(Pacing, ASlowClockDoesNotShutAQuietPartitionOut) {
  // The second partition's last message is from long before.
  now_ns = kStartNs;
  pulses(kEventsB, 0, 1);
  for (int pulse = 300; pulse < 600; pulse += 15) {
    pulses(kEventsA, pulse, pulse + 14);
    pulses(kEventsB, pulse, pulse);
  }
  EXPECT_EQ(shown(), 570 - 3);
}

TEST_F(Pacing, APartitionThatIsNotBelievedFallsIdle) {
  const int64_t fast_ns = now_ns + Duration(3600s).count();
  pulses(kEventsB, 0, 1);
  for (int second = 0; second < 60; ++second, now += 1s) {
    pulses(kEventsA, 10 * second, (10 * second) + 9);
    pacer->note(kEventsB, fast_ns, fast_ns, now, now_ns);
  }
  EXPECT_EQ(shown(), 598 - 3);
}

TEST_F(Pacing, TheClockNumbersNothingUntilEveryProducerIsGivenUp) {
  pulses(kEventsA, 0, 20);
  now += 500s;
  now_ns = kStartNs + (5020 * kPeriodNs);
  EXPECT_EQ(shown(), 19);
  EXPECT_EQ(shown({.is_all_given_up = true}), 5020 - 3);
}

TEST_F(Pacing, NumbersNothingBeyondTiming) {
  pulses(kEventsA, 0, 320);
  pulses(kEventsB, 0, 320);
  EXPECT_EQ(shown({.timed_ns = kStartNs + (16 * kPeriodNs)}), 16);
}

}  // namespace
}  // namespace halvard::kafka
