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
      if (sensor.ask(now) && answers) std::ignore = sensor.take_answer(now);
    }
    return last;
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
  EXPECT_TRUE(sensor.take_answer(now).reading->valid);
}

TEST_F(APv, ChangeThatComesLateMayBeAsOldAsTheLastAnswer) {
  connect();
  pass(4, true);
  EXPECT_EQ(change({.number = 1, .time_ns = kWallNs - 1'000'000}).leeway, 1ms);
  now += 30s;
  EXPECT_GE(change({.number = 2, .time_ns = kWallNs - 9'000'000'000}).leeway, 30s);
}

}  // namespace
}  // namespace halvard::epics
