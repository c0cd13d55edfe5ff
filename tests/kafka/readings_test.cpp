#include "formats/batch.hpp"
#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

constexpr int kMajor = 2;
constexpr int kInvalidAlarm = 3;

/// Each as its time in pulses, and its value.
std::vector<std::string> readings(const Yield& yield) {
  std::vector<std::string> found;
  for (const NumberedPulse& pulse : yield.pulses) {
    for (const Reading& one : pulse.readings) {
      found.push_back(fmt::format("{} {}", (one.time_ns - kStartNs) / kPeriodNs,
                                  one.valid ? fmt::to_string(one.value) : "invalid"));
    }
  }
  return found;
}

TEST(Readings, OrdersReadingsAndKeepsEachOnce) {
  Rig rig;
  rig.put(kMotion, f144("SIM:T.RBV", at(-900'000), 280));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.7), 282));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.2), 281));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.2), 999));
  rig.put(kMotion, f144("another instrument's", at(1), 1));
  const size_t bytes = rig.assembler().held_bytes();
  for (int again = 0; again < 1000; ++again) rig.put(kMotion, f144("SIM:T.RBV", at(1.7), 282));
  EXPECT_EQ(rig.assembler().held_bytes(), bytes);
  for (const int pulse : {0, 1, 2}) rig.event(kEventsA, at(pulse));
  const Yield yield = rig.close(at(1));
  EXPECT_THAT(yield.pulses.at(0).readings,
              ElementsAre(Reading{Pulse{1}, "temperature", 280, at(-900'000)}));
  EXPECT_THAT(yield.pulses.at(1).readings,
              ElementsAre(Reading{Pulse{2}, "temperature", 281, at(1.2)},
                          Reading{Pulse{2}, "temperature", 282, at(1.7)}));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("conflict", 3)));

  rig.put(kMotion, f144("SIM:T.RBV", at(1.7), 282));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.5), 7));
  const Yield later = rig.close(at(2));
  EXPECT_THAT(later.pulses.at(0).readings, IsEmpty());
  EXPECT_THAT(incidents(later), ElementsAre(Pair("late", 1006)));
}

TEST(Readings, AllKeepTheirPulsesThroughALongBeamTrip) {
  Rig rig;
  rig.event(kEventsA, at(0));
  uint64_t kept = 0;
  for (int step = 0; step < 5450; ++step) {
    if (step < 5000) rig.put(kMotion, f144("temperature", at(step + 0.1), step), at(step));
    rig.put(kMotion, f144("another instrument's", at(step), step), at(step));
    const Step closing{.now_ns = kNowNs, .horizon_ns = at(step), .silent_ns = at(step - 440)};
    for (const NumberedPulse& pulse : rig.close(closing).pulses) {
      ASSERT_EQ(pulse.readings.size(), 1);
      ASSERT_EQ(pulse.readings[0].value, kept);
      ASSERT_EQ(pulse.info.pulse, Pulse{++kept});
    }
    if (step % 500 != 0) continue;
    ASSERT_LT(encode(rig.assembler().checkpoint()).size(), 500);
    rig.restart();
  }
  EXPECT_EQ(kept, 5000);
}

TEST(Readings, AreNotValuesWhileAnAlarmSaysInvalid) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kMotion, f144("SIM:T.RBV", at(0), 80));
  rig.put(kMotion, al00("SIM:T.RBV", at(0), kMajor));
  rig.put(kMotion, f144("SIM:T.RBV", at(2), 0));
  rig.put(kMotion, al00("SIM:T.RBV", at(2), kInvalidAlarm));
  rig.put(kMotion, f144("SIM:T.RBV", at(4), 0.5));
  rig.put(kMotion, al00("SIM:T.RBV", at(5), 0));
  rig.put(kMotion, f144("SIM:T.RBV", at(5), 82));
  rig.put(kMotion, f144("SIM:T.RBV", at(7), std::nan("")));
  EXPECT_THAT(readings(rig.close(at(3))), ElementsAre("0 80", "2 invalid"));
  rig.restart();
  EXPECT_THAT(readings(rig.close(at(9))), ElementsAre("5 82", "7 invalid"));
}

TEST(Readings, AreNotValuesWhileTheSensorIsDisconnected) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kMotion, f144("SIM:T.RBV", at(0), 80));
  rig.put(kMotion, ep01("SIM:T.RBV", at(2), false));
  rig.put(kMotion, al00("SIM:T.RBV", at(3), 0));
  rig.put(kMotion, ep01("SIM:T.RBV", at(6), true));
  rig.put(kMotion, f144("SIM:T.RBV", at(0), 80));
  EXPECT_THAT(readings(rig.close(at(9))), ElementsAre("0 80", "2 invalid", "6 80"));
}

TEST(Readings, OfAnotherNameInKafkaLeaveNothingBehind) {
  for (const bool connected : {true, false}) {
    Rig rig;
    rig.events(0, 9);
    rig.put(kMotion, f144("SIM:T.RBV", at(1), 4));
    rig.put(kMotion, ep01("SIM:T.RBV", at(2), connected));
    EXPECT_EQ(readings(rig.close(at(3))).at(0), "1 4");
    rig.config().names = {{"FURNACE", "temperature"}};
    rig.restart();
    rig.restart();
    EXPECT_THAT(readings(rig.close(at(5))), ElementsAre("4 invalid"));
    rig.put(kMotion, f144("FURNACE", at(0), 300));
    rig.restart();
    EXPECT_THAT(readings(rig.close(at(9))), ElementsAre("0 300"));
  }
}

TEST(Readings, AreRepeatedOnceAfterTheirUnitHasChanged) {
  Rig rig;
  rig.events(0, 9);
  const auto repeat = [&](int pulse) {
    rig.restart();
    rig.put(kMotion, f144("SIM:T.RBV", at(0), 4));
    return readings(rig.close(at(pulse)));
  };
  EXPECT_THAT(repeat(1), ElementsAre("0 4"));
  EXPECT_THAT(repeat(3), IsEmpty());
  rig.instrument().sources.back().sensors.at(0).unit = "K";
  EXPECT_THAT(repeat(5), ElementsAre("0 4"));
  EXPECT_THAT(repeat(7), IsEmpty());
}

TEST(Readings, FromAFastClockDoNotMakeTheCursorGrow) {
  Rig rig;
  std::vector<std::string> found;
  for (int pulse = 0; pulse < 2000; ++pulse) {
    rig.put(kMotion, f144("temperature", at(90'000 + pulse), -1), at(90'000 + pulse));
    rig.event(kEventsA, at(pulse), at(pulse));
    rig.put(kMotion, f144("temperature", at(pulse), pulse), at(pulse));
    rig.put(kMotion, al00("temperature", at(pulse), pulse % 2 * kInvalidAlarm), at(pulse));
    if (pulse % 500 == 100) {
      // An alarm that is older than others which have taken effect still waits for its turn.
      rig.put(kMotion, ep01("temperature", at(pulse - 50), true), at(pulse));
      EXPECT_THAT(rig.close(at(pulse - 3)).pulses, IsEmpty());
      rig.restart();
    }
    std::ranges::copy(readings(rig.close(at(pulse - 2))), std::back_inserter(found));
    ASSERT_LT(encode(rig.assembler().checkpoint()).size(), 500);
  }
  ASSERT_EQ(found.size(), 1998);
  for (int pulse = 0; pulse < 1998; ++pulse) {
    ASSERT_EQ(found[pulse],
              pulse % 2 == 0 ? fmt::format("{0} {0}", pulse) : fmt::format("{} invalid", pulse));
  }
}

TEST(Readings, ThatAreHeldGiveWayBeforeTheCursorIsFull) {
  Rig rig;
  rig.put(kMotion, f144("temperature", at(90'000), 1), at(90'000));
  rig.put(kMotion, al00("temperature", at(90'000), 0), at(90'000));
  size_t reported = 0;
  for (int pulse = 0; pulse < 100; ++pulse) {
    for (int wild = 0; wild < 400; ++wild) {
      rig.put(kMotion, f144("temperature", at(200'000 + wild), 1), at(pulse));
      rig.put(kMotion, f144("another instrument's", at(pulse), 1), at(pulse));
    }
    rig.event(kEventsA, at(pulse), at(pulse));
    reported += rig.close(at(pulse)).incidents.size();
    ASSERT_LT(encode(rig.assembler().checkpoint()).size(), kMaxCursorBytes / 4);
  }
  EXPECT_EQ(reported, 40'002);
}

TEST(Readings, ARepeatOfARefusedOneIsPassedOnOnce) {
  Rig rig;
  const auto repeat = [&rig](int pulse) {
    rig.put(kMotion, f144("temperature", at(0), 80));
    rig.event(kEventsA, at(pulse));
    return readings(rig.close(at(pulse)));
  };
  EXPECT_THAT(repeat(0), ElementsAre("0 80"));
  rig.assembler().note_refused("temperature");
  rig.restart();
  EXPECT_THAT(repeat(1), ElementsAre("0 80"));
  EXPECT_THAT(repeat(2), IsEmpty());
}

TEST(Readings, OfTheMostSensorsFitInACursor) {
  Instrument instrument = test_instrument();
  std::vector<Sensor>& sensors = instrument.sources.back().sensors;
  while (sensors.size() < kMaxSensors) sensors.push_back({fmt::format("{:x>64}", sensors.size())});
  const Config config = test_config(false);
  Assembler assembler(instrument, config, {test_places(), {.next_pulse = Pulse{1}}});
  assembler.take({{kEventsA, 0}, at(0), ev44("detector", {{at(0), {1}, {5}}}).span()});
  int64_t offset = 0;
  for (const Sensor& sensor : sensors) {
    assembler.take({{kMotion, offset++}, at(0), f144(sensor.name, at(0), 1.5).span()});
  }
  EXPECT_EQ(readings(assembler.close({{1, 0, offset, 0}, kNowNs, at(1)})).size(), kMaxSensors);
  EXPECT_LT(encode(assembler.checkpoint()).size(), kMaxCursorBytes * 3 / 4);
}

TEST(Readings, ComeBackAfterAConnectionThatIsDatedBeforeItsDisconnection) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kMotion, f144("temperature", at(0), 80));
  rig.put(kMotion, al00("temperature", at(1), 0));
  rig.put(kMotion, ep01("temperature", at(4), false));
  rig.put(kMotion, ep01("temperature", at(0), true));
  rig.put(kMotion, f144("temperature", at(7), 81));
  EXPECT_THAT(readings(rig.close(at(2))), ElementsAre("0 80"));
  rig.restart();
  EXPECT_THAT(readings(rig.close(at(9))), ElementsAre("4 invalid", "4 80", "7 81"));
}

TEST(Readings, StayAwayAfterADisconnectionThatIsDatedBeforeItsConnection) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kMotion, f144("temperature", at(0), 80));
  rig.put(kMotion, f144("temperature", at(6), 81));
  rig.put(kMotion, ep01("temperature", at(6), true));
  rig.put(kMotion, ep01("temperature", at(2), false));
  EXPECT_THAT(readings(rig.close(at(3))), ElementsAre("0 80", "2 invalid"));
  rig.restart();
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(readings(yield), IsEmpty());
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("conflict", 1)));
}

TEST(Readings, AreNotInForceAcrossLostMessagesUntilTheyAreRepeated) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kMotion, f144("temperature", at(0), 80));
  EXPECT_THAT(readings(rig.close(at(2))), ElementsAre("0 80"));
  rig.restart(Loss{kMotion, Loss::kDeleted, 5, kNowNs, 5});
  EXPECT_THAT(readings(rig.close(at(5))), ElementsAre("3 invalid"));
  rig.restart();
  for (int again = 0; again < 2; ++again) rig.put(kMotion, f144("temperature", at(0), 80));
  EXPECT_THAT(readings(rig.close(at(9))), ElementsAre("0 80"));
}

TEST(Readings, AreConvertedFromTheStatedUnitOrHaveNoValue) {
  Rig rig;
  rig.instrument().sources.back().sensors.at(0).unit = "K";
  rig.restart();
  rig.events(0, 9);
  rig.put(kMotion, f144("temperature", at(0), 500));
  rig.put(kMotion, un00("temperature", at(1), "mK"));
  EXPECT_THAT(readings(rig.close(at(2))), ElementsAre("0 0.5"));
  rig.restart();
  rig.put(kMotion, f144("temperature", at(3), 250));
  rig.put(kMotion, un00("temperature", at(4), "K"));
  rig.put(kMotion, f144("temperature", at(5), 2));
  rig.put(kMotion, f144("temperature", at(6), 9000));
  rig.put(kMotion, un00("temperature", at(6), "ohm"));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(readings(yield), ElementsAre("3 0.25", "4 invalid", "5 2", "6 invalid"));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("unit", 5)));
}

TEST(Readings, ByKafkasClockAreDoubtedWhileThePulsesLagIt) {
  for (const int written : {0, 360}) {
    Rig rig;
    rig.events(0, 2);
    for (const int pulse : {0, 1}) rig.put(kMotion, f144("temperature", at(pulse), 1), at(written));
    const Yield yield =
        rig.close({.now_ns = kNowNs, .horizon_ns = at(9), .pulse_lag_ns = 360 * kPeriodNs});
    EXPECT_EQ(std::ranges::count(yield.incidents, "clock", &Incident::kind), written == 0);
  }
}

}  // namespace
}  // namespace halvard::kafka
