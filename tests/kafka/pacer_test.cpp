#include "adapters/kafka/pacer.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "kafka/fixture.hpp"

namespace halvard::kafka {
namespace {

class Pacing : public testing::Test {
 public:
  void pulses(size_t lane, int first, int last) {
    for (int pulse = first; pulse <= last; ++pulse) {
      const int64_t time_ns = kStartNs + (pulse * kPeriodNs);
      pacer.note(lane, time_ns, std::min(time_ns, kStartNs + (700 * kPeriodNs)), now, now_ns);
    }
  }
  static int64_t after(int64_t time_ns) { return (time_ns + 1 - kStartNs) / kPeriodNs; }
  /// The first pulse that is not shown yet, and the first that is not closed.
  int64_t shown() const { return after(pacer.step(now, now_ns).horizon_ns); }
  int64_t open() const {
    const Step step = pacer.step(now, now_ns);
    return after(std::min(step.horizon_ns, step.complete_ns.detectors));
  }

  Instant now;
  int64_t now_ns = kNowNs;
  Pacer pacer{test_config(false), test_places(), now, now};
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

TEST_F(Pacing, ASuccessorCountsTheSilenceBeforeItUntilANewMessageTellsTheTime) {
  const int64_t last_ns = kStartNs + (50 * kPeriodNs);
  pulses(kEventsA, 0, 50);
  const int64_t lead_ns = pacer.clock_lead_ns(now, now_ns);
  now += 5s;
  now_ns += 50 * kPeriodNs;
  ASSERT_EQ(pacer.pulse_clock_ns(now, now_ns), last_ns + (50 * kPeriodNs));

  std::vector<Place> places = test_places();
  places[kEventsA].pulse_ns = places[kEventsA].written_ns = last_ns;
  Pacer next(test_config(false), places, now, now, last_ns, 0, lead_ns);
  next.set_ends({1, 0, 0, 0});
  next.note(kEventsA, last_ns, last_ns, now, now_ns);
  next.set_ends({1, 0, 0, 0});
  EXPECT_EQ(next.pulse_clock_ns(now, now_ns), pacer.pulse_clock_ns(now, now_ns));
  now += 10s;
  now_ns += 100 * kPeriodNs;
  next.advance(kEventsA, 1);
  EXPECT_EQ(after(next.step(now, now_ns).horizon_ns), 150 - 3);
  const int64_t promised_ns = kStartNs + (180 * kPeriodNs);
  EXPECT_EQ(next.step(now, now_ns, promised_ns).horizon_ns, promised_ns);

  // Its own clock may be fast.
  next.set_ends({2, 0, 0, 0});
  const int64_t told_ns = last_ns + (101 * kPeriodNs);
  next.note(kEventsA, told_ns, told_ns, now, now_ns);
  EXPECT_EQ(next.pulse_clock_ns(now, now_ns), told_ns);
}

TEST_F(Pacing, AProducersBacklogDoesNotTakeThePresentBack) {
  pulses(kEventsA, 0, 50);
  now += 6s;
  const int64_t present_ns = kStartNs + (110 * kPeriodNs);
  ASSERT_EQ(pacer.pulse_clock_ns(now, now_ns), present_ns);
  pacer.note(kEventsA, kStartNs + (51 * kPeriodNs), present_ns, now, now_ns);
  EXPECT_EQ(pacer.pulse_clock_ns(now, now_ns), present_ns);
}

TEST_F(Pacing, OpenBugALongBacklogDoesNotTakeThePresentBack) {
  pulses(kEventsA, 0, 50);
  now += 14s;
  int64_t present_ns = kStartNs + (190 * kPeriodNs);
  for (int second = 0; second < 12; ++second) {
    now += 1s;
    present_ns += 10 * kPeriodNs;
    pacer.note(kEventsA, kStartNs + ((66 + (16 * second)) * kPeriodNs), present_ns, now, now_ns);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pacer.pulse_clock_ns(now, now_ns), present_ns), "present_ns");
}

TEST_F(Pacing, BelievesAFastClockOfPulsesOnceEveryPartitionHasShownItForAWhile) {
  constexpr int64_t kLeadNs = 370 * kPeriodNs;
  const auto send = [&](int pulses, int64_t second_lead_ns) {
    for (int pulse = 0; pulse < pulses; ++pulse) {
      now += Duration(kPeriodNs);
      now_ns += kPeriodNs;
      pacer.note(kEventsA, now_ns + kLeadNs, now_ns, now, now_ns);
      pacer.note(kEventsB, now_ns + second_lead_ns, now_ns, now, now_ns);
    }
  };
  for (const auto& [pulses, lead_ns] : {std::pair(50, int64_t{0}), std::pair(2, kLeadNs)}) {
    send(pulses, lead_ns);
    EXPECT_LT(pacer.credible_ns(now_ns), now_ns + (10 * kPeriodNs));
    EXPECT_EQ(pacer.pulse_clock_ns(now, now_ns), now_ns);
  }
  send(30, kLeadNs);
  EXPECT_GE(pacer.credible_ns(now_ns), now_ns + kLeadNs);
}

TEST_F(Pacing, SlowTimestampsPutNoOrderOff) {
  for (int pulse = 0; pulse < 50; ++pulse) {
    now += Duration(kPeriodNs);
    now_ns += kPeriodNs;
    pacer.note(kEventsA, now_ns, now_ns - (100 * kPeriodNs), now, now_ns);
  }
  EXPECT_EQ(pacer.pulse_clock_ns(now, now_ns), now_ns);
}

TEST_F(Pacing, OpenBugCountsAStallByAFastClockOfPulses) {
  constexpr int64_t kLeadNs = 50 * kPeriodNs;
  for (int pulse = 0; pulse < 50; ++pulse) {
    now += Duration(kPeriodNs);
    now_ns += kPeriodNs;
    pacer.note(kEventsA, now_ns + kLeadNs, now_ns, now, now_ns);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pacer.pulse_clock_ns(now, now_ns), now_ns + kLeadNs),
                          "kLeadNs");
}

TEST_F(Pacing, OneMessageFarAheadMovesNothing) {
  for (const size_t lane : {kEventsA, kEventsB}) {
    pulses(lane, 0, 20);
    pulses(lane, 9000, 9000);
    pulses(lane, 21, 21);
  }
  EXPECT_EQ(open(), 21 - 3);
}

TEST_F(Pacing, GoesOnWithoutAnUnusedPartitionButNotWithoutAnUnreadOne) {
  now += 10s;
  pulses(kEventsA, 0, 50);
  EXPECT_EQ(open(), 49 - 3);
  pacer.set_ends({0, 0, 0, 1});
  EXPECT_LT(open(), 0);
  pacer.advance(kRuns, 1);
  now += 10s;
  EXPECT_EQ(open(), 50 + 100 - 3);
}

TEST_F(Pacing, ShowsPulsesWithoutAHeldPartitionButKeepsThemOpenForIt) {
  pulses(kEventsA, 0, 20);
  pulses(kEventsB, 0, 20);
  now += 30s;
  pulses(kEventsA, 21, 320);
  EXPECT_EQ(shown(), 319 - 3);
  EXPECT_EQ(open(), 19 - 3);
  now += 14s;
  EXPECT_EQ(open(), 19 - 3) << "although the others have since stopped too";
  now += 1s;
  EXPECT_GT(open(), 320);
}

TEST_F(Pacing, NumbersNothingWithoutAHeldPartitionOfTiming) {
  pacer = Pacer(test_config(true), test_places(), now, now);
  pulses(kEventsB, 0, 20);
  now += 30s;
  pulses(kEventsA, 0, 320);
  EXPECT_EQ(shown(), 19 - 3);
}

TEST_F(Pacing, TakesNoSilenceForAnEndWhileAReplicaIsDown) {
  for (const size_t stalled : {kEventsA, kRuns}) {
    pacer = Pacer(test_config(false), test_places(), now, now);
    pulses(kEventsA, 0, 20);
    pulses(kEventsB, 0, 20);
    std::vector<bool> lanes(test_places().size());
    lanes[stalled] = true;
    pacer.set_stalled(lanes, now);
    now += 30s;
    EXPECT_LE(shown(), 19 - 3);
    pacer.set_stalled({false, false, false, false}, now);
    now += 10s;
    EXPECT_GT(open(), 20);
  }
}

TEST_F(Pacing, ClosesTheSamePulsesWhateverItsOwnClockSays) {
  for (const int64_t error : {-3600, 3600}) {
    pacer = Pacer(test_config(false), test_places(), now, now);
    now_ns = kStartNs + (error * 10 * kPeriodNs);
    pulses(kEventsA, 0, 50);
    pulses(kEventsB, 0, 50);
    EXPECT_EQ(open(), 49 - 3);
    now += 20s;
    EXPECT_LE(open(), 50 + 200) << "a planned stop must not be passed early";
  }
}

TEST_F(Pacing, GivesProducersTimeToComeBackAfterAnOutage) {
  pacer = Pacer(test_config(false), test_places(), now, now + 10s);
  pulses(kEventsA, 0, 20);
  pulses(kEventsB, 0, 20);
  EXPECT_LT(shown(), 0) << "a run's start may be on its way too";
  now += 11s;
  pulses(kEventsA, 21, 700);
  EXPECT_EQ(shown(), 19 - 3);
}

TEST_F(Pacing, TakesItsOwnAbsenceForNoSilence) {
  pulses(kEventsA, 0, 20);
  pulses(kEventsB, 0, 20);
  now += 50s;
  pacer.note_absence(50s, now, now + grace_after(50s));
  pulses(kEventsA, 21, 520);
  now += 9s;
  EXPECT_EQ(shown(), 19 - 3);
  now += 30s;
  EXPECT_EQ(open(), 19 - 3);
}

TEST_F(Pacing, GoesOnAlthoughEveryStepIsAnAbsence) {
  for (int first = 0; first < 600; first += 30) {
    now += 3s;
    pacer.note_absence(3s, now, now + grace_after(3s));
    pulses(kEventsA, first, first + 29);
    pulses(kEventsB, first, first + 29);
  }
  EXPECT_GT(open(), 500);
}

TEST_F(Pacing, BelievesNoLeapWhileThePartitionHasMoreToSay) {
  for (const int64_t stamp_lead : {0, 80}) {
    pacer = Pacer(test_config(false), test_places(), now, now);
    pacer.set_ends({1, 0, 0, 0});
    pulses(kEventsB, 0, 600);
    pulses(kEventsA, 0, 20);
    for (int wild = 0; wild < 100; ++wild) {
      pacer.note(kEventsA, kStartNs + (100 * kPeriodNs), kStartNs + ((20 + stamp_lead) * kPeriodNs),
                 now, now_ns);
    }
    EXPECT_EQ(open(), 20 - 3);
    pulses(kEventsA, 21, 30);
    EXPECT_EQ(open(), 29 - 3);
    pulses(kEventsA, 200, 599);
    EXPECT_EQ(open(), 598 - 3) << "a real gap is believed in the end";
  }
}

TEST_F(Pacing, WaitsForUnreadReadingsAlthoughOneSensorsClockIsFast) {
  const int64_t fast_ns = now_ns + Duration(3600s).count();
  pacer.note(kMotion, fast_ns, fast_ns, now, now_ns);
  pacer.note(kMotion, fast_ns + 1, fast_ns + 1, now, now_ns);
  pulses(kEventsA, 0, 600);
  pulses(kEventsB, 0, 600);
  pacer.set_ends({1, 1, 1, 0});
  EXPECT_EQ(pacer.next_to_read(), kMotion);
  EXPECT_LT(shown(), 0);
}

TEST_F(Pacing, AFewMessagesFromAFastClockCloseNothing) {
  now_ns = kStartNs + (21 * kPeriodNs);
  const int64_t fast_ns = now_ns + Duration(3600s).count();
  for (const size_t lane : {kEventsA, kEventsB}) {
    pulses(lane, 0, 20);
    for (int count = 0; count < 5; ++count) pacer.note(lane, fast_ns, fast_ns, now, now_ns);
  }
  EXPECT_EQ(open(), 19 - 3);
}

TEST_F(Pacing, ASlowClockDoesNotShutAQuietPartitionOut) {
  // The second partition's last message is from long before.
  now_ns = kStartNs;
  pulses(kEventsB, 0, 1);
  for (int pulse = 300; pulse < 600; pulse += 15) {
    pulses(kEventsA, pulse, pulse + 14);
    pulses(kEventsB, pulse, pulse);
  }
  EXPECT_EQ(open(), 570 - 3);
}

TEST_F(Pacing, APartitionThatIsNotBelievedFallsIdle) {
  const int64_t fast_ns = now_ns + Duration(3600s).count();
  pulses(kEventsB, 0, 1);
  for (int second = 0; second < 60; ++second, now += 1s) {
    pulses(kEventsA, 10 * second, (10 * second) + 9);
    pacer.note(kEventsB, fast_ns, fast_ns, now, now_ns);
  }
  EXPECT_EQ(open(), 598 - 3);
}

TEST_F(Pacing, InASilenceClosesNothingThatALaggingPulseClockHasNotReached) {
  for (int pulse = 0; pulse <= 20; ++pulse) {
    const int64_t time_ns = kStartNs + (pulse * kPeriodNs);
    pacer.note(kEventsA, time_ns, time_ns + (360 * kPeriodNs), now, now_ns);
  }
  now += 50s;
  EXPECT_EQ(open(), 20 + 500 - 3);
}

}  // namespace
}  // namespace halvard::kafka
