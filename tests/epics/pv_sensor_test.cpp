#include "adapters/epics/pv_sensor.hpp"

#include <gmock/gmock.h>

#include <cmath>

namespace halvard::epics {
namespace {

using testing::HasSubstr;

constexpr int64_t kWallNs = 1'800'000'000'000'000'000;

class APv : public testing::Test {
 protected:
  PvSensor::News connect(const std::string& unit = "K") {
    sensor.connect(now);
    std::ignore = sensor.take(Properties{unit}, now);
    return change({.number = 4, .time_ns = 5});
  }
  PvSensor::News change(Sample sample) { return sensor.take(std::move(sample), now, kWallNs); }
  /// Returns the last news, if there was any.
  PvSensor::News pass(int ticks, bool answers) {
    PvSensor::News last;
    for (int tick = 0; tick < ticks; ++tick) {
      PvSensor::News news = sensor.tick(now += kTick);
      if (news.reading || !news.error.empty()) last = std::move(news);
      if (sensor.ask(now) && answers) std::ignore = sensor.take_answer({}, now);
    }
    return last;
  }

  /// One tick, at which a read gives this. Returns its reading, if it has one.
  PvSensor::News read(const Sample& sample) {
    PvSensor::News news = sensor.tick(now += kTick);
    EXPECT_TRUE(sensor.ask(now));
    PvSensor::News answered = sensor.take_answer(sample, now);
    return answered.reading ? answered : news;
  }
  void describe(const std::string& unit, Duration stale_after = {}) {
    sensor = PvSensor({"temperature", unit, "sample", "BL7:T", stale_after});
  }

  Instant now = Instant() + 100s;
  PvSensor sensor{{"temperature", "K", "sample", "BL7:T"}};
};

TEST_F(APv, KeepsTheIocsTimeAndAlarm) {
  EXPECT_EQ(connect().reading->time_ns, 5);
  const Reading major = *change({.number = 900, .alarm = Alarm::kMajor}).reading;
  EXPECT_TRUE(major.valid && major.value == 900 && major.alarm == Alarm::kMajor);
  const Reading invalid = *change({.number = 900, .alarm = Alarm::kInvalid}).reading;
  EXPECT_TRUE(!invalid.valid && invalid.alarm == Alarm::kInvalid);
  EXPECT_FALSE(change({.number = NAN}).reading->valid);
}

TEST_F(APv, InAnotherUnitHasNoValueUntilThatIsMended) {
  const PvSensor::News news = connect("mK");
  EXPECT_FALSE(news.reading->valid);
  EXPECT_THAT(sensor.take(Properties{"degC"}, now).error, HasSubstr("BL7:T is in 'degC'"));
  EXPECT_EQ(pass(20, true).error, "");
  EXPECT_TRUE(sensor.take(Properties{"K"}, now).reading->valid);
}

TEST_F(APv, ThatIsNeverFoundIsNamedOnce) {
  EXPECT_THAT(pass(8, false).error, HasSubstr("BL7:T was not found"));
  EXPECT_EQ(pass(100, false).error, "");
}

TEST_F(APv, LosesItsValueFromBeforeItsIocFellSilent) {
  connect();
  EXPECT_FALSE(pass(100, true).reading);
  const Instant fell_silent = now;
  const PvSensor::News news = pass(9, false);
  EXPECT_EQ(news.reading->alarm, Alarm::kDisconnected);
  EXPECT_LE(now - news.leeway, fell_silent);
  EXPECT_TRUE(sensor.take_answer({}, now).reading->valid);
}

TEST_F(APv, ChangeThatComesLateMayBeAsOldAsTheLastAnswer) {
  connect();
  pass(4, true);
  EXPECT_EQ(change({.number = 1, .time_ns = kWallNs - 1'000'000}).leeway, 1ms);
  now += 30s;
  EXPECT_GE(change({.number = 2, .time_ns = kWallNs - 9'000'000'000}).leeway, 30s);
}

TEST_F(APv, WhoseUnitMayBeCutGoesByItsWholeEgu) {
  for (const auto& [unit, egu, fits] : {std::tuple("Angstrom", "Angstrom", true),
                                        {"mbar", "millibar", true},
                                        {"degrees", "degrees", true},
                                        {"degrees", "degrees/s", false}}) {
    describe(unit);
    const PvSensor::News cut = connect(std::string(egu, kCarriedUnitBytes));
    EXPECT_FALSE(cut.reading && cut.reading->valid) << egu;
    EXPECT_EQ(cut.error, "");
    const PvSensor::News whole = sensor.take_egu(egu, now);
    EXPECT_EQ(whole.reading->valid, fits) << egu;
    EXPECT_EQ(whole.error.empty(), fits) << egu;
  }
}

TEST_F(APv, WithNoEguGoesByWhatItsUnitBeginsWith) {
  for (const bool fits : {true, false}) {
    describe(fits ? "Angstrom" : "K");
    connect("Angstro");
    EXPECT_EQ(pass(10, true).reading->valid, fits);
  }
}

TEST_F(APv, MayHaveItsUnitInLatin1) {
  describe("degC");
  EXPECT_TRUE(connect(std::string("\xb0") + 'C').reading->valid);
}

TEST_F(APv, HasItsValueAgainAfterAFailedRead) {
  connect();
  EXPECT_FALSE(sensor.lose("cannot be read", now).reading->valid);
  EXPECT_TRUE(change({.number = 5}).reading->valid);
}

TEST_F(APv, ThatIsSteadyStaysFreshWhileItsRecordIsProcessed) {
  describe("K", 2s);
  connect();
  Instant measured = now;
  int readings = 0;
  for (int tick = 1; tick <= 100; ++tick) {
    const PvSensor::News news = read({.number = 4, .time_ns = 5 + tick});
    if (news.reading) {
      ++readings;
      measured = now - Duration(news.reading->age_ns);
      EXPECT_EQ(news.leeway, Duration{}) << "its pulse is not in doubt";
      EXPECT_LE(measured, now - kTick) << "it may be from just after the read before";
    }
    ASSERT_LT(now - measured, 1s);
  }
  EXPECT_GT(readings, 20);
}

TEST_F(APv, ThatIsNoLongerProcessedGetsNoNewer) {
  describe("K", 2s);
  connect();
  const Sample last{.number = 5, .time_ns = kWallNs};
  EXPECT_EQ(change(last).reading->age_ns, 0);
  sensor.restate(kNoRun, now);
  EXPECT_EQ(Duration(read(last).reading->age_ns), kTick);
  for (int tick = 0; tick < 100; ++tick) {
    if (tick >= 8) sensor.restate(kNoRun, now);
    ASSERT_FALSE(read(last).reading);
  }
  EXPECT_TRUE(read({.number = 5, .time_ns = kWallNs + 1}).reading->valid);
}

TEST_F(APv, IsAtFirstAsOldAsItsRecordSays) {
  for (const int64_t time_ns : {kWallNs - 7'000'000'000, int64_t{0}}) {
    describe("K");
    sensor.connect(now);
    std::ignore = sensor.take(Properties{"K"}, now);
    EXPECT_EQ(change({.number = 4, .time_ns = time_ns}).reading->age_ns,
              time_ns == 0 ? kUnknownAge : 7'000'000'000);
  }
}

TEST_F(APv, ThatMovesWithinItsDeadbandIsFollowed) {
  connect();
  const Instant last_seen = now + kTick;
  EXPECT_FALSE(read({.number = 4, .time_ns = 5}).reading);
  const Sample moved{.number = 4.1, .time_ns = 6};
  EXPECT_FALSE(read(moved).reading) << "its change may be on its way";
  const PvSensor::News news = read(moved);
  EXPECT_EQ(news.reading->value, 4.1);
  EXPECT_LE(now - news.leeway, last_seen);
  EXPECT_FALSE(read(moved).reading);
}

}  // namespace
}  // namespace halvard::epics
