// Messages that come twice.

#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

Bytes numbered(int pulse, int64_t id, int32_t pixel = 1) {
  return ev44("efu", {{at(pulse), {pixel}, {5}}}, id);
}

Step leaving_open(int pulse) {
  return {.now_ns = kNowNs, .horizon_ns = at(pulse), .complete_ns = {0, 0}};
}

TEST(Repeats, CountOnceOnAnyPartitionWhileTheirPulseIsOpen) {
  for (const bool restarts : {false, true}) {
    Rig rig;
    rig.put(kEventsA, numbered(0, 7));
    rig.put(kEventsB, numbered(0, 7));
    rig.put(kEventsA, numbered(0, 8));
    const Yield first = rig.close(leaving_open(9));
    EXPECT_THAT(counts(first), ElementsAre(2));
    EXPECT_THAT(incidents(first), ElementsAre(Pair("repeated", 0)));
    if (restarts) rig.restart();
    rig.put(kEventsA, numbered(0, 7));
    const Yield second = rig.close(at(9));
    EXPECT_THAT(second.additions, IsEmpty());
    EXPECT_THAT(incidents(second), ElementsAre(Pair("repeated", 2)));
    EXPECT_EQ(rig.assembler().checkpoint().places[kEventsA].first(), 3) << "nothing is held";
  }
}

TEST(Repeats, CountOnceAfterACrashThoughKafkaHasDeletedTheFirst) {
  Rig rig;
  for (int pulse = 0; pulse < 9; ++pulse) rig.put(kEventsA, numbered(pulse, 7 + pulse));
  rig.close(leaving_open(9));
  const Cursor saved =
      read_cursor(rig.instrument(), encode(Cursor{.checkpoint = rig.assembler().checkpoint()}));
  const Cursor cursor =
      resume(rig.instrument(), rig.config(), {{{"events", 0}, 9, 9}}, {saved}).cursor;
  Assembler next(rig.instrument(), rig.config(), cursor.checkpoint);
  next.take({{kEventsA, 9}, at(5), numbered(0, 7).span()});
  const Yield yield = next.close({{10}, kNowNs, at(9)});
  EXPECT_THAT(yield.additions, IsEmpty());
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("repeated", 9)));
}

TEST(Repeats, AreNotSavedAsLateOnceTheirPulseHasClosed) {
  Rig rig;
  rig.put(kEventsA, numbered(0, 7));
  EXPECT_THAT(counts(rig.close(at(9))), ElementsAre(1));
  rig.restart();
  rig.put(kEventsA, numbered(0, 7));
  EXPECT_THAT(rig.close(at(9)).additions, IsEmpty());
  for (int time = 0; time < 2; ++time) rig.put(kEventsA, numbered(0, 8));
  const Yield late = rig.close(at(9));
  EXPECT_EQ(late.additions.size(), 1);
  EXPECT_THAT(incidents(late), ElementsAre(Pair("late", 2), Pair("repeated", 3)));
}

TEST(Repeats, OfAMessageWithSeveralPulsesCountOnceThoughOnlySomeAreNumbered) {
  Rig rig;
  const Bytes message = ev44("efu", {{at(2), {1}, {5}}, {at(0), {1}, {5}}}, 7);
  rig.put(kEventsA, message);
  EXPECT_THAT(counts(rig.close(leaving_open(0))), ElementsAre(1));
  rig.put(kEventsB, message);
  EXPECT_THAT(rig.close(leaving_open(0)).additions, IsEmpty());
  rig.restart();
  EXPECT_THAT(counts(rig.close(at(9))), ElementsAre(0, 1));
}

TEST(Repeats, AmongHeldMessagesTakeNoRoomInTheCursor) {
  Rig rig;
  constexpr int kMessages = 40'000;
  for (int id = 2; id < 2 + kMessages; ++id) {
    for (int copy = 0; copy < 2; ++copy)
      rig.put(kEventsA, numbered((id - 2) / (kMessages / 2), id));
  }
  rig.close(at(-1));
  EXPECT_LT(encode(rig.assembler().checkpoint()).size(), 1000);
  rig.restart();
  EXPECT_THAT(counts(rig.close(at(1))), ElementsAre(kMessages / 2, kMessages / 2));
}

TEST(Repeats, OfAMessageThatWasGivenUpAreNotSavedAfterARestart) {
  Rig rig;
  rig.event(kEventsA, at(4));
  for (int copy = 0; copy < 2; ++copy) rig.put(kEventsA, numbered(900'000, 2));
  rig.events(0, 2);
  ASSERT_EQ(rig.close(at(1)).unplaced.size(), 1);
  rig.restart();
  EXPECT_THAT(rig.close(at(4)).unplaced, IsEmpty());
}

TEST(Repeats, OfAMessageThatWasGivenUpWithOneGoodPulseAreNotSaved) {
  Rig rig;
  const Bytes message = ev44("efu", {{at(4), {1}, {5}}, {at(900'000), {1}, {5}}}, 2);
  rig.put(kEventsA, message);
  rig.events(0, 2);
  ASSERT_EQ(rig.close(at(1)).unplaced.size(), 2);
  rig.put(kEventsA, message);
  const Yield yield = rig.close(at(4));
  EXPECT_THAT(counts(yield), testing::Each(0));
  EXPECT_THAT(yield.unplaced, IsEmpty());
}

TEST(Repeats, AreNotSeenInProducersThatShareANameAndTheRunSaysSo) {
  Rig rig;
  for (int pulse = 0; pulse < 5; ++pulse) rig.put(kEventsA, numbered(pulse, 7 + pulse));
  rig.close(leaving_open(9));
  for (int pulse = 0; pulse < 5; ++pulse) rig.put(kEventsB, numbered(pulse, 7 + pulse, 2));
  const Yield yield = rig.close(at(9));
  EXPECT_EQ(yield.additions.size(), 5);
  EXPECT_THAT(yield.omissions.back().cause, testing::HasSubstr("several producers have the name"));
}

TEST(Repeats, AreNotSeenInAProducerThatGivesEveryMessageOneId) {
  Rig rig;
  for (int message = 0; message < 6; ++message) rig.put(kEventsA, numbered(message / 2, 1));
  EXPECT_THAT(counts(rig.close(at(9))), ElementsAre(2, 2, 2));
}

}  // namespace
}  // namespace halvard::kafka
