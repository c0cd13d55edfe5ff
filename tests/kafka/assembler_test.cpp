#include "adapters/kafka/batches.hpp"
#include "formats/batch.hpp"
#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

TEST(Assembler, JoinsAPulseAcrossMessagesAndPartitionsAndSplitsItBySource) {
  Rig rig;
  rig.put(kEventsB,
          ev44("detector", {{at(1), {201}, {5}}, {at(0) + 90, {1, 300, 150}, {5, 6, 7}}}));
  rig.put(kEventsA, ev44("detector", {{at(0), {100}, {5}}}));
  rig.put(kEventsA, ev44("monitor", {{at(1), {4095, 4095}, {5, 6}}}));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(counts(yield, 1), ElementsAre(3, 0)) << "with the unknown pixel 150";
  EXPECT_THAT(counts(yield, 2), ElementsAre(1, 1));
  EXPECT_THAT(counts(yield, 3), ElementsAre(0, 2));
  EXPECT_THAT(incidents(yield), IsEmpty());
  EXPECT_EQ(rig.assembler().held_bytes(), 0);
}

TEST(Assembler, CountsEmptyPulsesRightWhileThePeriodDrifts) {
  Rig rig;
  // Dividing the time by the period would be ten pulses out by the end.
  for (int pulse = 0; pulse <= 1000; pulse += 4) rig.event(kEventsA, at(pulse * 1.01));
  const std::vector<size_t> found = counts(rig.close(kNowNs));
  ASSERT_EQ(found.size(), 1001);
  for (size_t pulse = 0; pulse < found.size(); ++pulse) EXPECT_EQ(found[pulse], pulse % 4 == 0);
}

TEST(Assembler, InventsNoPulsesForASilenceThatNoProducerIsWaitedThrough) {
  Rig rig;
  rig.config().give_up = 499s;
  rig.event(kEventsA, at(0));
  rig.event(kEventsA, at(5000));
  EXPECT_THAT(counts(rig.close(kNowNs)), ElementsAre(1, 1));
}

TEST(Assembler, GivesThePulsesInUseTheBandsPhaseWhereverItBeginsAndAfterASilence) {
  for (const int first : {0, 1, 2}) {
    Rig rig;
    rig.instrument().band = Band{.stride = 3, .phase = 2};
    rig.config().used_pulse_ns = at(1);
    rig.config().give_up = 499s;
    for (const int pulse : {first, 4, 5000 + first, 5005}) rig.event(kEventsA, at(pulse));
    size_t declared = 0;
    for (const NumberedPulse& pulse : rig.close(kNowNs).pulses) {
      if (!pulse.declared) continue;
      ++declared;
      EXPECT_EQ(pulse.info.pulse.value % 3, ((pulse.info.time_ns - at(0)) / kPeriodNs + 1) % 3);
    }
    EXPECT_EQ(declared, 11 - 2 * first);
  }
}

TEST(Assembler, TakesChargeAndVetoesOnceFromTheTimingTopic) {
  Rig rig(true);
  rig.put(kEventsA, pu00(at(0), 0.5, 4));
  rig.put(kEventsB, pu00(at(0), 0.5, 4));
  rig.event(kEventsA, at(3));
  const Yield yield = rig.close(at(9));
  ASSERT_THAT(counts(yield), ElementsAre(0, 0, 0, 1));
  EXPECT_EQ(std::ranges::count(yield.pulses, true, &NumberedPulse::declared), 1);
  EXPECT_EQ(yield.pulses[0].info, (PulseInfo{Pulse{1}, at(0), 0.5, 4}));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("no_timing", 1)));
}

TEST(Assembler, ReportsALateEventWithItsOffsetAndKeepsItUnderItsOwnPulse) {
  Rig rig;
  rig.event(kEventsA, at(0));
  EXPECT_THAT(counts(rig.close(at(0))), ElementsAre(1));
  rig.put(kEventsA, ev44("detector", {{at(0), {1, 2}, {5, 6}}, {at(1), {1}, {5}}}));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(counts(yield), ElementsAre(1));
  ASSERT_THAT(incidents(yield), ElementsAre(Pair("late", 1)));
  EXPECT_EQ(yield.incidents[0].events, 2);
  ASSERT_EQ(yield.additions.size(), 1);
  EXPECT_EQ(yield.additions[0].pulse, Pulse{1});
  EXPECT_TRUE(yield.additions[0].late);
}

TEST(Assembler, ReportsABadClockAndAWrongUnit) {
  Rig rig;
  rig.event(kEventsA, at(0));
  rig.event(kEventsA, std::numeric_limits<int64_t>::max());
  rig.event(kEventsA, kStartMs);
  rig.event(kEventsA, -1);
  rig.put(kMotion, f144("temperature", kNowNs * 2, 1));
  rig.put(kRuns, pl72("in nanoseconds", kStartNs));
  rig.event(kEventsA, at(1));
  const Yield yield = rig.close(kNowNs);
  EXPECT_THAT(counts(yield), ElementsAre(1, 1));
  EXPECT_THAT(incidents(yield),
              ElementsAre(Pair("bad_time", 1), Pair("bad_time", 2), Pair("bad_time", 3),
                          Pair("bad_time", 0), Pair("bad_time", 0)));
  EXPECT_EQ(rig.assembler().held_bytes(), 0);
}

TEST(Assembler, ReportsEventsThatNoSourceCanTake) {
  Rig rig;
  rig.put(kEventsA, ev44("other monitor", {{at(0), {}, {5}}}));
  EXPECT_THAT(incidents(rig.close(kNowNs)), ElementsAre(Pair("unknown_source", 0)));
}

TEST(Assembler, CountsEverythingWhileItsOwnClockOrTheProducersIsSlow) {
  for (const auto& [clock_lag, producer_lag] : {std::pair(150, 0), {0, 150}, {150, 150}}) {
    Rig rig;
    size_t counted = 0;
    for (int pulse = 0; pulse < 400; ++pulse) {
      rig.event(kEventsA, at(pulse), at(pulse - producer_lag));
      const Yield yield =
          rig.close({.now_ns = at(pulse - clock_lag), .horizon_ns = at(pulse - 200)});
      ASSERT_THAT(incidents(yield), IsEmpty());
      counted += yield.pulses.size();
    }
    EXPECT_EQ(counted + rig.close(at(400)).pulses.size(), 400);
  }
}

TEST(Assembler, HoldsAFutureTimeUntilTheStreamContradictsItAndThenForGood) {
  Rig rig;
  rig.event(kEventsA, at(90'000), at(0));
  EXPECT_THAT(incidents(rig.close(at(0))), IsEmpty());
  rig.event(kEventsB, at(1), at(1));
  const Yield yield = rig.close(at(1));
  ASSERT_THAT(incidents(yield), ElementsAre(Pair("bad_time", 0)));
  EXPECT_EQ(yield.unplaced.at(0).events, 1);
  rig.restart();
  EXPECT_EQ(rig.assembler().held_bytes(), 0);
}

TEST(Assembler, ItsOwnClockDoesNotDecideWhetherAFutureTimeCounts) {
  for (const int64_t now_ns : {at(90'000), at(1)}) {
    Rig rig;
    rig.event(kEventsA, at(90'000), at(0));
    rig.event(kEventsB, at(1), at(1));
    std::vector<bool> unplaced;
    for (const int64_t horizon_ns : {at(1), at(90'000)}) {
      const Yield yield = rig.close({.now_ns = now_ns, .horizon_ns = horizon_ns});
      EXPECT_THAT(yield.omissions, IsEmpty());
      for (const Batch& batch : batches_for(rig.instrument(), 1, {}, {}, yield)) {
        if (batch.has_events()) unplaced.push_back(batch.late && batch.unplaced);
      }
      rig.restart();
    }
    EXPECT_THAT(unplaced, ElementsAre(false, now_ns == at(1)));
  }
}

TEST(Assembler, AddsAHeldPartitionsEventsToTheirOwnPulsesWhileThoseAreOpen) {
  Rig rig;
  for (int pulse = 0; pulse < 300; ++pulse) rig.event(kEventsA, at(pulse * 1.01));
  const Yield shown = rig.close({.horizon_ns = at(400), .complete_ns = {at(10), kNeverNs}});
  EXPECT_EQ(shown.pulses.size(), 300);
  EXPECT_EQ(shown.closings.at(1).open, Pulse{11});
  EXPECT_EQ(shown.closings.at(3).open, Pulse{301});
  rig.restart();
  for (int pulse = 0; pulse < 300; ++pulse) rig.event(kEventsB, at(pulse * 1.01) + 50);
  const Yield added = rig.close(at(400));
  ASSERT_EQ(added.additions.size(), 300);
  for (uint64_t pulse = 0; pulse < 300; ++pulse) {
    EXPECT_EQ(added.additions[pulse].pulse, Pulse{pulse + 1});
    EXPECT_EQ(added.additions[pulse].late, pulse < 10);
  }
  EXPECT_EQ(added.closings.at(1).open, Pulse{301});
}

TEST(Assembler, RemembersEveryOpenPulseHoweverTheirTimesJitter) {
  constexpr uint64_t kPulses = kMaxOpenPulses - 1;
  Rig rig;
  const auto time_of = [](uint64_t pulse) { return at(pulse + (pulse * 7 % 5 * 0.11)); };
  for (uint64_t pulse = 0; pulse < kPulses; ++pulse) rig.event(kEventsA, time_of(pulse));
  const Step held{.now_ns = kNowNs, .horizon_ns = kNowNs, .complete_ns = {0, kNeverNs}};
  ASSERT_EQ(rig.close(held).pulses.size(), kPulses);
  EXPECT_LT(encode(rig.assembler().checkpoint()).size(), kMaxCursorBytes / 4);
  rig.restart();
  for (uint64_t pulse = 0; pulse < kPulses; ++pulse) rig.event(kEventsB, time_of(pulse));
  const Yield added = rig.close(kNowNs);
  ASSERT_EQ(added.additions.size(), kPulses);
  for (uint64_t pulse = 0; pulse < kPulses; ++pulse) {
    ASSERT_EQ(added.additions[pulse].pulse, Pulse{pulse + 1});
  }
  EXPECT_LT(encode(rig.assembler().checkpoint()).size(), 5000);
}

TEST(Assembler, KeepsAllChargeOfPulsesThatComeTooFastAndSaysSo) {
  for (const double spacing : {0.25, 0.499, 0.7}) {
    Rig rig(true);
    for (int pulse = 0; pulse < 100; ++pulse) rig.put(kEventsA, pu00(at(pulse * spacing), 0.25));
    const Yield yield = rig.close(kNowNs);
    double charge_uah = 0;
    for (const NumberedPulse& pulse : yield.pulses) charge_uah += pulse.info.charge_uah;
    EXPECT_EQ(charge_uah, 25);
    EXPECT_THAT(incidents(yield), testing::Contains(Pair("pulse_rate", testing::_)));
    EXPECT_FALSE(yield.omissions.empty());
  }
}

TEST(Assembler, KeepsAllChargeOfJitteringPulsesThatComeTwiceAsFast) {
  Rig rig(true);
  for (int pulse = 0; pulse < 100; ++pulse)
    rig.put(kEventsA, pu00(at((pulse * 0.5) + (pulse * 7 % 11 * 1e-4)), 0.25));
  double charge_uah = 0;
  for (const NumberedPulse& pulse : rig.close(kNowNs).pulses) charge_uah += pulse.info.charge_uah;
  EXPECT_EQ(charge_uah, 25);
}

TEST(Assembler, ReportsARateThatIsOffEitherWayButNotDriftJitterOrATrip) {
  for (const auto& [spacing, word] :
       {std::pair(1.2, "slower"), {1.01, "slower"}, {0.99, "faster"}, {1.002, ""}, {0.998, ""}}) {
    Rig rig;
    for (int pulse = 0; pulse < 3000; ++pulse) {
      const double trips = (pulse >= 1000 ? 20.4 : 0) + (pulse >= 2000 ? 900.4 : 0);
      rig.event(kEventsA, at((pulse * spacing) + trips + (pulse % 3 * 0.05)));
    }
    const Yield yield = rig.close(kNowNs);
    EXPECT_EQ(yield.omissions.empty(), *word == 0) << spacing;
    for (const Incident& one : yield.incidents) EXPECT_THAT(one.cause, testing::HasSubstr(word));
  }
}

TEST(Assembler, CountsAPulsesChargeOnceThoughTwoProducersTimesDiffer) {
  for (const double apart : {0.005, 0.05, 0.2, 0.34, 0.45}) {
    Rig rig(true);
    for (int pulse = 0; pulse < 40; ++pulse) {
      rig.put(kEventsA, pu00(at(pulse), 0.25));
      rig.put(kEventsA, pu00(at(pulse + apart), 0.25));
    }
    const Yield yield = rig.close(kNowNs);
    ASSERT_EQ(yield.pulses.size(), 40);
    for (const NumberedPulse& pulse : yield.pulses) EXPECT_EQ(pulse.info.charge_uah, 0.25) << apart;
    EXPECT_THAT(incidents(yield), IsEmpty());
  }
}

TEST(Assembler, CountsAPulsesChargeOnceBesideOneThatAProducerMissed) {
  for (const double apart : {0.2, 0.26, 1.0 / 3, 0.45}) {
    for (const int misses : {0, 1}) {
      Rig rig(true);
      for (int pulse = 0; pulse < 10; ++pulse) {
        for (const int producer : {0, 1}) {
          if (pulse == 4 && producer == misses) continue;
          rig.put(kEventsA, pu00(at(pulse + (producer * apart)), 0.25));
        }
      }
      std::vector<NumberedPulse> pulses = rig.close(at(4.5)).pulses;
      rig.restart();
      std::ranges::move(rig.close(kNowNs).pulses, std::back_inserter(pulses));
      ASSERT_EQ(pulses.size(), 10);
      for (const NumberedPulse& pulse : pulses) EXPECT_EQ(pulse.info.charge_uah, 0.25) << apart;
    }
  }
}

TEST(Assembler, ASourceWithTooManyOpenPulsesIsNotLiveForTheOldest) {
  Rig rig;
  rig.events(0, 5000);
  const Yield yield =
      rig.close({.now_ns = kNowNs, .horizon_ns = kNowNs, .complete_ns = {at(0), kNeverNs}});
  EXPECT_EQ(yield.pulses.size(), 5000);
  const Closing& closing = yield.closings.at(1);
  EXPECT_LE(Pulse{5001} - closing.open, kMaxOpenPulses);
  EXPECT_THAT(closing.lost, ElementsAre(PulseRange{Pulse{1}, closing.open}));
  EXPECT_EQ(yield.closings.at(2).open, Pulse{1}) << "it has told of none";
}

TEST(Place, HoldsAStretchApartFromWhatIsSkipped) {
  Place place{.next = 20};
  place.hold(10, {3, 12, 13, 15, 19, 25});
  EXPECT_EQ(place.first(), 10);
  EXPECT_THAT(place.skipped(), ElementsAre(12, 13, 15, 19));
  place.hold(21, {3});
  EXPECT_EQ(place.first(), 20);
}

}  // namespace
}  // namespace halvard::kafka
