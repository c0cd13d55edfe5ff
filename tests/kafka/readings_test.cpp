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

Reading only_reading(const Yield& yield) {
  std::vector<Reading> found;
  for (const NumberedPulse& pulse : yield.pulses)
    found.insert(found.end(), pulse.readings.begin(), pulse.readings.end());
  EXPECT_EQ(found.size(), 1);
  return found.at(0);
}

auto placed(Placing placement, uint64_t earliest, uint64_t latest, uint64_t pulse) {
  using testing::Field;
  return testing::AllOf(
      Field(&Reading::placement, placement), Field(&Reading::earliest, Pulse{earliest}),
      Field(&Reading::latest, Pulse{latest}), Field(&Reading::pulse, Pulse{pulse}));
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
  EXPECT_THAT(readings(later), ElementsAre("1 7", "1 282"));
  EXPECT_THAT(incidents(later), ElementsAre(Pair("late", 1006)));
}

TEST(Readings, ThatComeAfterNewerOnesAreSavedOnceAndAreNeverInForce) {
  Rig rig;
  rig.events(0, 20);
  rig.put(kMotion, f144("temperature", at(15), 83));
  rig.put(kMotion, f144("temperature", at(1), 80));
  rig.put(kMotion, f144("temperature", at(6), 82));
  EXPECT_THAT(readings(rig.close(at(9))), ElementsAre("1 80", "6 82"));
  rig.put(kMotion, f144("temperature", at(3.5), 81));
  EXPECT_THAT(readings(rig.close(at(9))), IsEmpty());
  rig.restart();
  const Yield yield = rig.close(at(12));
  EXPECT_THAT(readings(yield), ElementsAre("3 81", "6 82"));
  EXPECT_THAT(yield.pulses.at(0).readings,
              ElementsAre(placed(Placing::kLate, 4, 4, 11), placed(Placing::kExact, 0, 0, 11)));
  rig.restart();
  EXPECT_THAT(readings(rig.close(at(19))), ElementsAre("15 83"));
}

TEST(Readings, ThatWaitBeforeADamagedBatchDoNotStayInForce) {
  Rig rig;
  rig.events(0, 20);
  rig.put(kMotion, f144("temperature", at(6), 80));
  rig.put(kMotion, {});
  rig.assembler().take_loss({kMotion, 1}, "a batch is damaged");
  rig.put(kMotion, f144("temperature", at(12), 82));
  EXPECT_THAT(incidents(rig.close(at(2))), ElementsAre(Pair("lost", 1)));
  rig.restart();
  EXPECT_THAT(readings(rig.close(at(19))), ElementsAre("6 80", "7 invalid", "12 82"));
}

TEST(Readings, AllKeepTheirPulsesThroughALongBeamTrip) {
  Rig rig;
  rig.event(kEventsA, at(0));
  uint64_t kept = 0;
  for (int step = 0; step < 5450; ++step) {
    if (step < 5000) rig.put(kMotion, f144("temperature", at(step + 0.1), step), at(step));
    rig.put(kMotion, f144("another instrument's", at(step), step), at(step));
    const Step closing{.now_ns = kNowNs, .horizon_ns = at(step - 440)};
    for (const NumberedPulse& pulse : rig.close(closing).pulses) {
      ASSERT_EQ(pulse.readings.size(), 1);
      ASSERT_EQ(pulse.readings[0].value, kept);
      ASSERT_EQ(pulse.info.pulse, Pulse{++kept});
    }
    if (step % 500 != 0) continue;
    ASSERT_LT(encode(rig.assembler().checkpoint()).size(), 600);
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
    ASSERT_LT(encode(rig.assembler().checkpoint()).size(), 600);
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
    assembler.take({{kMotion, offset++}, at(0), al00(sensor.name, at(2), kInvalidAlarm).span()});
  }
  EXPECT_EQ(readings(assembler.close({{1, 0, offset, 0}, kNowNs, at(1)})).size(), kMaxSensors);
  EXPECT_LT(encode(assembler.checkpoint()).size(), kMaxCursorBytes * 3 / 4);
  assembler.take({{kEventsA, 1}, at(2), ev44("detector", {{at(2), {1}, {5}}}).span()});
  EXPECT_EQ(readings(assembler.close({{2, 0, offset, 0}, kNowNs, at(3)})).size(), kMaxSensors);
  EXPECT_LT(encode(assembler.checkpoint()).size(), kMaxCursorBytes * 13 / 16);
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

/// The sensor is described in K, and sends 300 with no unit.
Yield after_a_bare_value(const std::string& later_unit) {
  Rig rig;
  rig.instrument().sources.back().sensors.at(0).unit = "K";
  rig.restart();
  rig.events(0, 9);
  rig.put(kMotion, f144("temperature", at(1), 300));
  EXPECT_EQ(only_reading(rig.close(at(4))).value, 300);
  rig.restart();
  for (const int pulse : {6, 7}) rig.put(kMotion, un00("temperature", at(pulse), later_unit));
  return rig.close(at(9));
}

TEST(Readings, WithoutAUnitAreDoubtedOnceKafkaStatesAnother) {
  EXPECT_THAT(after_a_bare_value("K").omissions, IsEmpty());
  const Yield yield = after_a_bare_value("mK");
  ASSERT_EQ(yield.omissions.size(), 1);
  EXPECT_THAT(yield.omissions[0].cause, testing::HasSubstr("had no unit"));
}

TEST(Readings, KeepTheirUnitThroughAStatementOfNone) {
  Rig rig;
  rig.instrument().sources.back().sensors.at(0).unit = "K";
  rig.restart();
  rig.events(0, 9);
  rig.put(kMotion, un00("temperature", at(1), "mK"));
  rig.put(kMotion, un00("temperature", at(2), ""));
  rig.put(kMotion, f144("temperature", at(2), 500));
  EXPECT_THAT(readings(rig.close(at(9))), ElementsAre("2 0.5"));
}

TEST(Readings, AreGivenAgainInTheUnitThatHalvardTellsOf) {
  Rig rig;
  rig.instrument().sources.back().sensors.at(0).unit = "K";
  rig.restart();
  rig.events(0, 9);
  rig.put(kMotion, un00("temperature", at(1), "mK"));
  rig.put(kMotion, f144("temperature", at(1), 500));
  EXPECT_EQ(only_reading(rig.close(at(2))).unit, "K");
  rig.assembler().note_unit("temperature", "mK");
  const Reading again = only_reading(rig.close(at(4)));
  EXPECT_EQ(std::pair(again.value, again.unit.value_or("")), std::pair(500.0, std::string("mK")));
}

TEST(Readings, KeepTheirAgeWhenTheyAreFirstGivenAndGivenAgain) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kMotion, f144("temperature", at(-1000), 77));
  const Yield first = rig.close(at(2));
  EXPECT_THAT(only_reading(first), placed(Placing::kExact, 0, 0, 1));
  EXPECT_EQ(only_reading(first).age_ns, 1000 * kPeriodNs);
  EXPECT_THAT(incidents(first), IsEmpty());
  rig.assembler().note_suspended(4);
  rig.restart();
  EXPECT_EQ(only_reading(rig.close(at(4))).age_ns, 1003 * kPeriodNs);
  rig.put(kMotion, ep01("temperature", at(5), false));
  rig.put(kMotion, ep01("temperature", at(7), true));
  EXPECT_FALSE(only_reading(rig.close(at(6))).valid);
  EXPECT_EQ(only_reading(rig.close(at(9))).age_ns, 1007 * kPeriodNs);
}

TEST(Readings, ThatComeAfterTheirPulsesAreMarkedAndReported) {
  for (const Bytes& message :
       {f144("temperature", at(3.5), 200), al00("temperature", at(3.5), kInvalidAlarm),
        ep01("temperature", at(3.5), false)}) {
    Rig rig;
    rig.events(0, 20);
    rig.put(kMotion, f144("temperature", at(0), 100));
    EXPECT_THAT(incidents(rig.close(at(9))), IsEmpty());
    rig.put(kMotion, message);
    rig.restart();
    const Yield yield = rig.close(at(20));
    EXPECT_THAT(only_reading(yield), placed(Placing::kLate, 4, 4, 11));
    EXPECT_LT(only_reading(yield).age_ns, kPeriodNs) << "its range tells the rest";
    EXPECT_THAT(incidents(yield), ElementsAre(Pair("late", 1)));
    EXPECT_EQ(yield.omissions.size(), 1);
  }
}

TEST(Readings, ThatComeBeforeTheirTimesAreMarkedAndReported) {
  for (const bool restarts : {false, true}) {
    Rig rig;
    rig.events(0, 9);
    std::ignore = rig.close(at(4));
    rig.put(kMotion, f144("temperature", at(208), 77), at(208));
    const Yield read = rig.close({.now_ns = kNowNs, .horizon_ns = at(6), .read_by_ns = at(8)});
    EXPECT_THAT(incidents(read), ElementsAre(Pair("clock", 0)));
    EXPECT_EQ(read.omissions.size(), 1);
    rig.events(9, 300);
    for (int again = 0; restarts && again < 2; ++again) rig.restart();
    const Reading reading = only_reading(rig.close(at(250)));
    EXPECT_THAT(reading, placed(Placing::kEstimated, restarts ? 0 : 6, 209, 209));
    EXPECT_EQ(reading.age_ns, restarts ? kUnknownAge : 0);
    rig.put(kMotion, f144("temperature", at(260), 78), at(260));
    rig.restart();
    EXPECT_EQ(only_reading(rig.close(at(270))).placement, Placing::kExact);
  }
}

TEST(Readings, OfARebootedIocEndInABacklogAsTheyDoLive) {
  constexpr int64_t kEpicsEpochNs = 631'152'000'000'000'000;
  for (const int64_t alarm_ns : {kEpicsEpochNs, at(-36'000)}) {
    for (int restart_at = 0; restart_at < 9; ++restart_at) {
      Rig rig;
      rig.events(0, 12);
      rig.put(kMotion, al00("temperature", at(1), 0));
      for (const int pulse : {1, 3, 5}) rig.put(kMotion, f144("temperature", at(pulse), pulse));
      rig.put(kMotion, al00("temperature", alarm_ns, kInvalidAlarm));
      std::vector<std::string> found = readings(rig.close(at(restart_at)));
      rig.restart();
      std::ranges::copy(readings(rig.close(at(11))), std::back_inserter(found));
      EXPECT_THAT(found, ElementsAre("1 1", "3 3", "5 5", "5 invalid")) << restart_at;
    }
  }
}

TEST(Readings, DoNotComeBackAtAnAllClearThatIsRetriedBehindANewerAlarm) {
  for (const int closed : {1, 5, 8}) {
    Rig rig;
    rig.events(0, 20);
    rig.put(kMotion, f144("temperature", at(0), 80));
    rig.put(kMotion, al00("temperature", at(6), kInvalidAlarm));
    std::vector<std::string> found = readings(rig.close(at(closed)));
    rig.restart();
    rig.put(kMotion, al00("temperature", at(4), 0));
    std::ranges::copy(readings(rig.close(at(10))), std::back_inserter(found));
    EXPECT_THAT(found, ElementsAre("0 80", "6 invalid")) << closed;
    rig.restart();
    rig.put(kMotion, al00("temperature", at(12), 0));
    EXPECT_THAT(readings(rig.close(at(19))), ElementsAre("12 80"));
  }
}

TEST(Readings, DoNotComeBackAtAnAllClearFromAFastClock) {
  Rig rig;
  rig.events(0, 60);
  rig.put(kMotion, f144("temperature", at(0), 80));
  rig.put(kMotion, al00("temperature", at(50), 0), at(50));
  rig.put(kMotion, al00("temperature", at(3), kInvalidAlarm));
  const Yield yield = rig.close({.now_ns = at(8), .horizon_ns = at(6), .read_by_ns = at(8)});
  EXPECT_THAT(readings(yield), ElementsAre("0 80", "3 invalid"));
  rig.restart();
  EXPECT_THAT(readings(rig.close(at(60))), IsEmpty());
}

}  // namespace
}  // namespace halvard::kafka
