// Topics as facilities write them, and what the bridge cannot read.

#include <gtest/gtest-spi.h>

#include "compute/events/blocks.hpp"
#include "formats/batch.hpp"
#include "kafka/messages_generated.h"
#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

TEST(Dialects, APulseThatNoProducerGivesAChargeIsNotDeclared) {
  Rig rig(true);
  for (const int pulse : {0, 1}) rig.put(kEventsA, pu00(at(pulse), std::nullopt, 4));
  rig.put(kEventsB, pu00(at(0), 0.5));
  const Yield yield = rig.close(at(9));
  EXPECT_EQ(yield.pulses.at(0).info, (PulseInfo{Pulse{1}, at(0), 0.5, 4}));
  EXPECT_FALSE(yield.pulses.at(1).declared);
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("no_timing", 1)));
}

TEST(Dialects, AnUnknownSchemaIsAnOmissionUnlessItIsSurelyNotTheBridges) {
  Rig rig;
  const Bytes events = ev44("right", {{at(0), {201}, {5}}});
  rig.put(kEventsA, as_schema("ev45", events));
  rig.put(kEventsA, Bytes::copy_of("{\"a\": [1, 2]}"));
  rig.put(kEventsA, as_schema("x5f2", events));
  rig.put(kEventsA, as_schema("tdct", f144("chopper", at(0), 1)));
  rig.put(kMotion, as_schema("se00", f144("another instrument's", at(0), 1)));
  rig.put(kMotion, as_schema("se00", f144("SIM:T.RBV", at(0), 1)));
  rig.put(kRuns, as_schema("pl73", pl72("a", kStartMs)));
  const Yield yield = rig.close(at(9));
  const auto unknown = [](int offset) { return Pair("unknown_schema", offset); };
  EXPECT_THAT(incidents(yield), ElementsAre(unknown(0), unknown(1), unknown(1), unknown(0)));
  const auto of = [](SourceIndex source) { return testing::Field(&Omission::source, source); };
  EXPECT_THAT(yield.omissions, testing::IsSupersetOf({of(1), of(2), of(4)}));
}

TEST(Dialects, AnUnknownFieldIsToldOnceAndItsMessageIsUsed) {
  Rig rig;
  flatbuffers::FlatBufferBuilder builder;
  wire::VetoMaskBuilder mask(builder);
  mask.add_time_ns(at(0));
  builder.AddElement<int32_t>(wire::VetoMask::VT_NAMES + 4, 1);
  builder.Finish(mask.Finish(), "vc00");
  const Bytes message = Bytes::copy_of(std::span(builder.GetBufferPointer(), builder.GetSize()));
  for (int again = 0; again < 3; ++again) rig.put(kRuns, message);
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("unknown_field", 0)));
  EXPECT_EQ(yield.omissions.size(), 1);
  EXPECT_EQ(yield.orders.size(), 3);
}

TEST(Dialects, OfANewTopicOfRunsOnlyTheStandingVetoMaskIsRead) {
  const Config config = test_config(false);
  std::vector<Extent> extents;
  for (const Place& place : test_places()) extents.push_back({place.partition});
  extents[kRuns].end = 4;
  Rig rig(false, config, resume(test_instrument(), config, extents, {}).cursor.checkpoint.places);
  ASSERT_EQ(rig.assembler().checkpoint().places[kRuns].next, 0);
  rig.put(kRuns, vc00(at(-900), 7));
  rig.put(kRuns, vc00(at(-800), 1));
  rig.put(kRuns, pl72("old", kStartMs - 5000));
  rig.put(kRuns, as_schema("pl73", pl72("old", kStartMs)));
  rig.restart();
  rig.events(0, 3);
  const Yield yield = rig.close(at(9));
  ASSERT_EQ(yield.orders.size(), 1);
  EXPECT_EQ(yield.orders[0].command.veto_mask, 1);
  EXPECT_EQ(yield.orders[0].command.at, yield.pulses.at(0).info.pulse);
  EXPECT_THAT(incidents(yield), IsEmpty());
}

TEST(Dialects, ABanksProducerFillsNoOtherBankUnlessItHasAnOffset) {
  for (const auto& [key, offset, left, right] : {std::tuple("other", 0, 0, 1),
                                                 {"right", 0, 2, 1},
                                                 {"right", 200, 1, 2},
                                                 {"events", 200, 1, 2}}) {
    Rig rig;
    rig.config().pixel_offsets[key] = offset;
    rig.put(kEventsA, ev44("right", {{at(0), {1, 100, 201}, {5, 6, 7}}}));
    const Yield yield = rig.close(at(9));
    EXPECT_THAT(counts(yield, 1), ElementsAre(left)) << "with the unknown pixel 401";
    EXPECT_THAT(counts(yield, 2), ElementsAre(right));
    EXPECT_EQ(yield.omissions.empty() ? 0 : yield.omissions[0].events, 3 - left - right);
  }
}

TEST(Dialects, AnIdOfZeroFromAProducerThatCountsFromOneIsInNoBank) {
  const Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 10
    bank = [{name = "a", width = 10, height = 10, first_id = 1},
            {name = "b", width = 10, height = 10, first_id = 101}])");
  for (const auto& [offset, id] : {std::pair(100, UINT32_MAX), {101, 101}}) {
    const Config config{.pixel_offsets = {{"efu", offset}}};
    std::vector<Piece> pieces;
    Splitter(instrument, config).split("events", "efu", std::array{0U}, std::array{5}, pieces);
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    ASSERT_TRUE(events::unpack(pieces.at(0).blocks.span(), pixels, tofs_ns));
    EXPECT_THAT(pixels, ElementsAre(id));
  }
}

TEST(Dialects, AMessageThatIsSentAgainCountsOnceWhileItsPulseIsOpen) {
  for (const bool restarts : {false, true}) {
    Rig rig;
    const Bytes message = ev44("efu", {{at(0), {1}, {5}}}, 7);
    rig.put(kEventsA, message);
    rig.put(kEventsA, message);
    rig.put(kEventsA, ev44("efu", {{at(0), {2}, {5}}}, 7));
    rig.put(kEventsA, ev44("efu", {{at(0), {1}, {5}}}, 8));
    const Step waiting{.now_ns = kNowNs, .horizon_ns = at(9), .complete_ns = {0, 0}};
    const Yield first = rig.close(waiting);
    EXPECT_THAT(counts(first), ElementsAre(3));
    EXPECT_THAT(incidents(first), ElementsAre(Pair("repeated", 1)));
    if (restarts) rig.restart();
    rig.put(kEventsA, message);
    const Yield second = rig.close(at(9));
    EXPECT_THAT(second.additions, IsEmpty());
    EXPECT_THAT(incidents(second), ElementsAre(Pair("repeated", 4)));
    EXPECT_EQ(rig.assembler().checkpoint().places[kEventsA].first(), 5) << "nothing is held";
  }
}

TEST(Dialects, RepeatsAmongHeldMessagesTakeNoRoomInTheCursor) {
  Rig rig;
  constexpr int kMessages = 40'000;
  for (int id = 2; id < 2 + kMessages; ++id) {
    const Bytes message = ev44("detector", {{at(id % 2), {1}, {5}}}, id);
    for (int copy = 0; copy < 2; ++copy) rig.put(kEventsA, message);
  }
  rig.close(at(-1));
  EXPECT_LT(encode(rig.assembler().checkpoint()).size(), 1000);
  rig.restart();
  EXPECT_THAT(counts(rig.close(at(1))), ElementsAre(kMessages / 2, kMessages / 2));
}

TEST(Dialects, TheRepeatOfAMessageThatWasGivenUpIsNotSavedAfterARestart) {
  Rig rig;
  const Bytes wild = ev44("detector", {{at(900'000), {1}, {5}}}, 2);
  rig.event(kEventsA, at(4));
  for (int copy = 0; copy < 2; ++copy) rig.put(kEventsA, wild);
  rig.events(0, 2);
  ASSERT_EQ(rig.close(at(1)).unplaced.size(), 1);
  rig.restart();
  EXPECT_THAT(rig.close(at(4)).unplaced, IsEmpty());
}

TEST(Dialects, AMessageThatIsSentAgainAfterItsPulseHasClosedIsNotSavedAsLate) {
  Rig rig;
  const Bytes message = ev44("efu", {{at(0), {1}, {5}}}, 7);
  rig.put(kEventsA, message);
  EXPECT_THAT(counts(rig.close(at(9))), ElementsAre(1));
  rig.put(kEventsA, message);
  EXPECT_THAT(rig.close(at(9)).additions, IsEmpty());
  for (int time = 0; time < 2; ++time) rig.put(kEventsA, ev44("efu", {{at(0), {1}, {5}}}, 8));
  const Yield late = rig.close(at(9));
  EXPECT_EQ(late.additions.size(), 1);
  EXPECT_THAT(incidents(late), ElementsAre(Pair("late", 2), Pair("repeated", 3)));
}

TEST(Dialects, ANewProcessJudgesAnUnfinishedStepsOldRepeatsAlikeAndDoubtsLaterOnes) {
  Rig rig;
  const Bytes message = ev44("efu", {{at(0), {1}, {5}}}, 7);
  rig.put(kEventsA, message);
  rig.close(at(9));
  Assembler next(rig.instrument(), rig.config(), rig.assembler().checkpoint());
  rig.put(kEventsA, message);
  Step step{std::vector<int64_t>(test_places().size()), kNowNs, at(9)};
  step.ends[kEventsA] = 2;
  rig.assembler().complete(step);
  next.expect(decode<Step>(encode(step)).value_or(Step()));
  next.take({{kEventsA, 1}, at(5), message.span()});
  EXPECT_THAT(incidents(next.close(step)), ElementsAre(Pair("repeated", 1)));

  rig.close(at(9));
  rig.restart();
  rig.put(kEventsA, message);
  const Yield doubted = rig.close(at(9));
  EXPECT_EQ(doubted.additions.size(), 1);
  EXPECT_THAT(doubted.omissions.at(0).cause, testing::HasSubstr("may repeat"));
}

TEST(Dialects, ANewProcessCountsARepeatOfAnyOpenPulseOnce) {
  const auto added = [](bool restarts) {
    Rig rig;
    const Bytes message = ev44("efu", {{at(0), {1}, {5}}}, 7);
    rig.put(kEventsA, message);
    rig.events(1, 9);
    rig.close({.now_ns = kNowNs, .horizon_ns = at(9), .complete_ns = {0, 0}});
    if (restarts) rig.restart();
    rig.put(kEventsA, message);
    return std::ranges::count(rig.close(at(9)).additions, false, &Addition::late);
  };
  ASSERT_EQ(added(false), 0);
  EXPECT_EQ(added(true), 0);
}

/// How often a new process adds the repeat of an open pulse's message, which is at offset 0.
size_t repeats_added(uint32_t format, int64_t first_kept, int clean_stops = 0) {
  Rig rig;
  std::vector<Bytes> messages;
  for (int pulse = 0; pulse < 9; ++pulse)
    rig.put(kEventsA, messages.emplace_back(ev44("efu", {{at(pulse), {1}, {5}}}, 7 + pulse)));
  rig.close({.now_ns = kNowNs, .horizon_ns = at(9), .complete_ns = {0, 0}});
  Cursor cursor{.format = format, .checkpoint = rig.assembler().checkpoint()};
  if (clean_stops > 0) cursor.checkpoint = rig.assembler().last_checkpoint();
  for (int stop = 1; stop < clean_stops; ++stop)
    cursor.checkpoint =
        Assembler(rig.instrument(), rig.config(), cursor.checkpoint).last_checkpoint();
  if (format < 5) cursor.checkpoint.places[kEventsA].recall_from = kNoOffset;
  if (format < 4) cursor.checkpoint.places[kEventsA].held.clear();
  const Cursor saved = read_cursor(rig.instrument(), encode(cursor));
  cursor = resume(rig.instrument(), rig.config(), {{{"events", 0}, first_kept, 9}}, {saved}).cursor;

  Assembler next(rig.instrument(), rig.config(), cursor.checkpoint);
  for (int64_t offset = cursor.checkpoint.places[kEventsA].first_to_read(); offset < 9; ++offset)
    next.restore({{kEventsA, offset}, at(5), messages.at(offset).span()});
  next.take({{kEventsA, 9}, at(5), messages[0].span()});
  Step step{{10}, kNowNs, at(9)};
  next.complete(step);
  return next.close(step).additions.size();
}

TEST(Dialects, AnUpgradedBridgeCountsARepeatOfAnOpenPulseOnce) {
  for (const uint32_t format : {3, 4}) EXPECT_EQ(repeats_added(format, 0), 0) << format;
}

TEST(Dialects, ARepeatCountsOnceThoughKafkaHasDeletedTheFirst) {
  for (const int stops : {1, 3}) EXPECT_EQ(repeats_added(kCursorFormat, 1, stops), 0) << stops;
}

TEST(Dialects, TheLastCursorHasTheOldestChecksumsThatFitAndDropsNoOtherMessage) {
  const auto message = [](int id) { return ev44("efu", {{at(id % 9), {1}, {5}}}, id); };
  Rig rig;
  for (int id = 9; id < 18'000; ++id) rig.put(kEventsA, message(id));
  rig.events(9, 30);
  rig.close({.now_ns = kNowNs, .horizon_ns = at(30), .complete_ns = {0, 0}});
  const Checkpoint last = rig.assembler().last_checkpoint();
  EXPECT_LT(encode(last).size(), kMaxCursorBytes * 7 / 8);

  Assembler next(rig.instrument(), rig.config(), last);
  const int64_t offset = last.places[kEventsA].next;
  next.take({{kEventsA, offset}, at(5), message(9).span()});
  next.take({{kEventsA, offset + 1}, at(5), message(18'000).span()});
  const Yield yield = next.close({std::vector(last.places.size(), offset + 2), kNowNs, at(30)});
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("repeated", offset)));
  EXPECT_EQ(yield.additions.size(), 1);
  EXPECT_THAT(next.checkpoint().progress.handed_on, IsEmpty());
}

TEST(Dialects, OpenBugARepeatCountsOnceAfterACrashThoughKafkaHasDeletedTheFirst) {
  ASSERT_EQ(repeats_added(kCursorFormat, 0), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeats_added(kCursorFormat, 1), 0), "Which is: 1");
}

TEST(Dialects, ANewProcessThatCannotRecallAnOpenPulseGoesOnAndDoubtsItsEvents) {
  Rig rig;
  const Bytes message = ev44("efu", {{at(0), {1}, {5}}}, 7);
  rig.put(kEventsA, message);
  rig.events(1, 9);
  rig.close({.now_ns = kNowNs, .horizon_ns = at(9), .complete_ns = {0, 0}});
  for (const auto& [format, deleted] : {std::pair(kCursorFormat, 1), {4, 0}, {3, 0}}) {
    Cursor cursor{.format = format, .checkpoint = rig.assembler().checkpoint()};
    if (format == 3) cursor.checkpoint.places[kEventsA] = {{"events", 0}, 9};
    for (int life = 0; life < 2; ++life) {
      const Cursor saved = read_cursor(rig.instrument(), encode(cursor));
      cursor =
          resume(rig.instrument(), rig.config(), {{{"events", 0}, deleted, 9}}, {saved}).cursor;
    }
    Assembler next(rig.instrument(), rig.config(), cursor.checkpoint);
    next.take({{kEventsA, 9}, at(5), message.span()});
    Step step{{10}, kNowNs, at(9)};
    next.complete(step);
    EXPECT_THAT(incidents(next.close(step)), ElementsAre(Pair("maybe_repeated", 9)));
  }
}

TEST(Dialects, JsonIsNotTakenForEventsHoweverItIsSpaced) {
  for (const char* text :
       {"{\n\t\"event_rate\": 60}", " {}", "\r\n[1, 2, 3]", "\xef\xbb\xbf{}", "{}", ""}) {
    EXPECT_FALSE(may_have_events(Bytes::copy_of(text).span())) << text;
  }
  EXPECT_TRUE(may_have_events(Bytes::copy_of("  no JSON").span()));
  EXPECT_TRUE(may_have_events(std::vector<uint8_t>{' ', '{', 0, 0, 'e', 'v', '4', '2'}));
}

TEST(Dialects, DetectorsAreNotLiveWhereAMessageOfTheirsIsUnreadable) {
  const Bytes whole = ev44("efu", {{at(11), {1}, {5}}});
  const std::vector<int> around{8, 9, 10, 11, 12, 13, 14};
  for (const auto& [message, expected] : {std::pair(as_schema("ev42", whole), around),
                                          {as_schema("ev45", whole), around},
                                          {Bytes::copy_of(whole.span().first(20)), around},
                                          {Bytes::copy_of(whole.span().first(3)), around},
                                          {as_schema("mo01", whole), {}},
                                          {Bytes::copy_of("{\"a\": [1, 2]}"), {}}}) {
    Rig rig;
    rig.config().disorder = Duration(2 * kPeriodNs);
    rig.events(0, 11);
    rig.put(kEventsA, message, at(500));
    rig.close(at(-1));
    rig.restart();
    rig.events(12, 20);
    std::vector<int> lost;
    for (const NumberedPulse& pulse : rig.close(at(30)).pulses) {
      if (pulse.lost.detectors) lost.push_back(static_cast<int>(pulse.info.pulse.value) - 1);
    }
    EXPECT_EQ(lost, expected);
    EXPECT_THAT(rig.assembler().checkpoint().places[kEventsA].unreadable, IsEmpty());
  }
}

TEST(Dialects, AnUnreadableMessageAlsoSpoilsPulsesThatAreNumberedButOpen) {
  Rig rig;
  rig.config().disorder = Duration(2 * kPeriodNs);
  rig.events(0, 11);
  rig.event(kEventsB, at(20));
  rig.close({.now_ns = kNowNs, .horizon_ns = at(20), .complete_ns = {0, 0}});
  rig.put(kEventsA, as_schema("ev42", ev44("efu", {{at(11), {1}, {5}}})), at(500));
  rig.event(kEventsA, at(12));
  EXPECT_EQ(rig.close(at(30)).lost_open.detectors, (PulseRange{Pulse{9}, Pulse{16}}));
}

TEST(Dialects, TopicsThatSharePixelIdsAreReported) {
  for (const int offset : {0, 200}) {
    Config config = test_config(false);
    config.topics["second"].detectors = true;
    config.pixel_offsets["second"] = offset;
    std::vector<Place> places = test_places();
    places[kEventsB].partition = {"second", 0};
    Rig rig(false, config, places);
    for (const size_t lane : {kEventsA, kEventsB}) rig.event(lane, at(0));
    EXPECT_EQ(std::ranges::count(rig.close(at(9)).incidents, "pixel_ids", &Incident::kind),
              offset == 0);
  }
}

}  // namespace
}  // namespace halvard::kafka
