// Messages that are false and look true. The promises assume that no producer sends them, since
// each is identical to a true one with another right answer.

#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

TEST(Assumed, AValueInAnotherUnitIsIdenticalToOneInTheDescribedUnit) {
  const auto sent = [](double kelvin, double units_in_a_kelvin) {
    return f144("temperature", at(1), kelvin * units_in_a_kelvin);
  };
  const Bytes in_millikelvin = sent(0.25, 1000);
  EXPECT_EQ(in_millikelvin.text(), sent(250, 1).text());

  Rig rig;
  rig.instrument().sources.back().sensors.at(0).unit = "K";
  rig.restart();
  rig.events(0, 9);
  rig.put(kMotion, in_millikelvin);
  std::vector<double> values;
  for (const NumberedPulse& pulse : rig.close(at(9)).pulses) {
    for (const Reading& reading : pulse.readings) values.push_back(reading.value);
  }
  EXPECT_THAT(values, ElementsAre(250));
}

TEST(Assumed, TwoClosePulsesAreIdenticalToTwoProducersTimesForOne) {
  // The second producer's neutrons are of a pulse so much later, and its clock is so much ahead.
  const auto sent = [](int period, double later_pulse, double clock_lead) {
    return ev44("second", {{at(period + later_pulse) + at(clock_lead) - at(0), {1}, {5}}});
  };
  Rig rig;
  for (int period = 0; period < 20; ++period) {
    const Bytes of_a_second_pulse = sent(period, 0.25, 0);
    ASSERT_EQ(of_a_second_pulse.text(), sent(period, 0, 0.25).text());
    rig.event(kEventsA, at(period));
    rig.put(kEventsB, of_a_second_pulse);
  }
  EXPECT_EQ(counts(rig.close(at(20))), std::vector<size_t>(20, 2));
}

TEST(Assumed, ARestartThatLosesAsManyMessagesAsWereSentIsIdenticalToAQuietSpell) {
  // In the ten pulses from 10, it has no events, or begins again and drops all that it sends.
  const auto sent = [](bool restarts) {
    std::vector<std::string> messages;
    int64_t id = 0;
    for (int pulse = 0; pulse < 30; ++pulse) {
      if (restarts && pulse == 10) id = 0;
      const bool is_between = pulse >= 10 && pulse < 20;
      if (is_between && !restarts) continue;
      const Bytes message = ev44("efu", {{at(pulse), {1}, {5}}}, id++);
      if (!is_between) messages.emplace_back(message.text());
    }
    return messages;
  };
  EXPECT_EQ(sent(true), sent(false));
}

}  // namespace
}  // namespace halvard::kafka
