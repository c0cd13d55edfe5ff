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
  rig.restart();
  EXPECT_EQ(rig.close(at(5000)).pulses.back().info.pulse, Pulse{21});
}

TEST(ThePresent, OpenBugMakesNoEventLateThatAStalledProducerHolds) {
  const auto late_events = [](bool is_asked) {
    Rig rig;
    rig.events(0, 3);
    if (is_asked) rig.assembler().promise_present(at(50.5), at(51));
    rig.close(at(150));
    rig.events(3, 160);
    return std::ranges::count(rig.close(at(160)).additions, true, &Addition::late);
  };
  ASSERT_EQ(late_events(false), 0);
  const auto late = late_events(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "Which is: 48");
}

TEST(ThePresent, IsToldOnceALaterPulseHasComeOrProducersHaveHadTheirTime) {
  Questions questions(1s);
  const Instant asked;
  questions.note(7, asked, at(0));
  questions.note(8, asked + 100ms, at(1));
  EXPECT_EQ(questions.take_ripe(asked + 200ms, at(2), at(-1)), std::nullopt);
  EXPECT_EQ(questions.take_ripe(asked + 200ms, at(2), at(3)), std::nullopt) << "a fast clock";
  EXPECT_EQ(questions.take_ripe(asked + 200ms, at(2), at(0)), 7);
  EXPECT_EQ(questions.take_ripe(asked + 1100ms, at(11), at(0)), 8);
  EXPECT_EQ(questions.take_ripe(asked + 9s, at(90), at(89)), std::nullopt);
}

}  // namespace
}  // namespace halvard::kafka
