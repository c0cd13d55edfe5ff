#include <gtest/gtest-spi.h>

#include "adapters/kafka/questions.hpp"
#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

TEST(ThePresent, IsAfterTheHeldPulsesAndTheGapsBetweenThemButNoWildOne) {
  Rig rig;
  for (const double pulse : {0.0, 0.1, 1.0, 5.0, 4.9, 90.0}) rig.event(kEventsA, at(pulse));
  const Pulse present = rig.assembler().promise_present(0, at(9));
  EXPECT_EQ(present, Pulse{7});
  EXPECT_EQ(rig.close(at(5)).pulses.back().info.pulse + 1, present);
}

TEST(ThePresent, InASilenceIsReachedThoughNoPulseEverFollows) {
  Rig rig;
  rig.events(0, 3);
  EXPECT_EQ(rig.assembler().promise_present(at(20.5), at(21)), Pulse{22});
  rig.assembler().hasten_promises();
  rig.restart();
  EXPECT_EQ(rig.close(at(5000)).pulses.back().info.pulse, Pulse{21});
}

TEST(ThePresent, ThatEndsNoRunIsReachedOnceProducersAreIdleOrALeapHasPassedIt) {
  for (const bool leaps : {false, true}) {
    Rig rig;
    rig.events(0, 3);
    EXPECT_EQ(rig.assembler().promise_present(at(20.5), at(21)), Pulse{22});
    rig.restart();
    EXPECT_THAT(counts(rig.close(at(5000))), ElementsAre(1, 1, 1));
    if (leaps) rig.event(kEventsA, at(5000));
    const Step step{.now_ns = kNowNs, .horizon_ns = at(5000), .silent_ns = leaps ? 0 : at(5000)};
    EXPECT_EQ(rig.close(step).pulses.back().info.pulse, leaps ? Pulse{22} : Pulse{21});
  }
}

TEST(ThePresent, MakesNoEventLateThatAStalledProducerHolds) {
  const auto late_events = [](bool is_asked) {
    Rig rig;
    rig.events(0, 3);
    if (is_asked) rig.assembler().promise_present(at(50.5), at(51));
    rig.close(at(150));
    rig.events(3, 160);
    return std::ranges::count(rig.close(at(160)).additions, true, &Addition::late);
  };
  ASSERT_EQ(late_events(false), 0);
  EXPECT_EQ(late_events(true), 0);
}

TEST(ThePresent, OpenBugMakesNoEventLateThoughProducersStallBeyondTheirTime) {
  for (const bool stops : {false, true}) {
    const auto late_events = [stops](bool is_asked) {
      Rig rig;
      rig.events(0, 3);
      if (is_asked) rig.assembler().promise_present(at(50.5), at(51));
      if (stops) rig.assembler().hasten_promises();
      rig.close({.now_ns = kNowNs, .horizon_ns = at(500), .silent_ns = stops ? 0 : at(500)});
      rig.events(3, 510);
      return std::ranges::count(rig.close(at(510)).additions, true, &Addition::late);
    };
    ASSERT_EQ(late_events(false), 0);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_events(true), 0), "Which is: 48");
  }
}

TEST(ThePresent, CountsAStallThoughATopicHasTiming) {
  Rig rig(true);
  rig.events(0, 3);
  EXPECT_EQ(rig.assembler().promise_present(at(50.5), at(51)), Pulse{52});
  rig.assembler().hasten_promises();
  const Yield yield = rig.close({.now_ns = kNowNs, .horizon_ns = at(500), .id = 1});
  EXPECT_EQ(yield.pulses.back().info.pulse, Pulse{51});
  EXPECT_FALSE(yield.pulses.back().declared);
}

TEST(ThePresent, OpenBugIsForeseenBehindATripThatReadingsFill) {
  const auto error = [](bool has_readings) {
    Rig rig;
    rig.events(0, 3);
    for (int pulse = 10; has_readings && pulse < 700; pulse += 10)
      rig.put(kMotion, f144("SIM:T.RBV", at(pulse), 4.2), at(pulse));
    rig.events(700, 703);
    const Pulse foreseen = rig.assembler().promise_present(0, at(710));
    const Yield yield = rig.close({.now_ns = kNowNs, .horizon_ns = at(702), .silent_ns = at(702)});
    return yield.pulses.back().info.pulse + 1 - foreseen;
  };
  ASSERT_EQ(error(false), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error(true), 0), "Which is: 697");
}

TEST(ThePresent, IsToldOnceALaterPulseHasComeOrProducersHaveHadTheirTime) {
  Questions questions(1s);
  const Instant asked;
  questions.note({7}, asked, at(0));
  questions.note({8}, asked + 100ms, at(1));
  EXPECT_EQ(questions.take_ripe(asked + 200ms, at(2), at(-1)), std::nullopt);
  EXPECT_EQ(questions.take_ripe(asked + 200ms, at(2), at(3)), std::nullopt) << "a fast clock";
  EXPECT_EQ(questions.take_ripe(asked + 200ms, at(2), at(0)).value_or(Asked()).newest, 7);
  EXPECT_EQ(questions.take_ripe(asked + 1100ms, at(11), at(0)).value_or(Asked()).newest, 8);
  EXPECT_EQ(questions.take_ripe(asked + 9s, at(90), at(89)), std::nullopt);
}

}  // namespace
}  // namespace halvard::kafka
