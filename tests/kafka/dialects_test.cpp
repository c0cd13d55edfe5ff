// Topics as facilities write them, and what the bridge cannot read.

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
