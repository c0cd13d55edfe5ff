#include "pipeline/ingest/stream/entry_composer.hpp"

#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/makeup.hpp"
#include "pipeline/ingest/orders/given_order.hpp"
#include "pipeline/ingest/orders/order_desk.hpp"
#include "pipeline/ingest/orders/recent_answers.hpp"

namespace halvard::ingest {
namespace {

using Kind = Command::Kind;

struct Writer : EntryComposer, OrderDesk {
  Writer(const Instrument& instrument, SourceIndex source, std::optional<StreamState> last,
         Offset offset, Outlet outlet)
      : EntryComposer(instrument, source, std::move(last), offset, std::move(outlet)),
        OrderDesk(instrument, *static_cast<EntryComposer*>(this)) {}
};

TEST(ANewTimingWriter, AnswersNoStopWhilePulsesThatMayEndTheRunWaitForItsSettings) {
  const Instrument instrument = sim::ingest_instrument();
  const EntryComposer::Outlet outlet{[](const log::Entry& /*entry*/) {}, [] { return int64_t{0}; }};
  Writer old(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
  old.obey({.command = {.kind = Kind::kStartRun, .id = 1, .preset = {.seconds = 0.1}}});
  old.obey({.command = {.kind = Kind::kSetVetoMask, .id = 2, .at = Pulse{2}}});

  Writer heir(instrument, kTimingSource, old.state(), old.next(), outlet);
  const WriterTask stop{.command = {.kind = Kind::kStopRun, .id = 3}};
  EXPECT_TRUE(heir.can_obey(stop));
  Batch batch{.closed = Pulse{12}};
  for (Pulse pulse; pulse < batch.closed; ++pulse) batch.pulses.push_back({pulse});
  heir.take({.sequence = 1, .batch = batch}, judge(instrument, kTimingSource, heir.state(), batch));
  EXPECT_FALSE(heir.can_obey(stop));

  heir.restore_settings(instrument.settings);
  ASSERT_TRUE(heir.can_obey(stop));
  EXPECT_EQ(heir.obey(stop).error, "no run is going on");
}

TEST(ANewTimingWriter, NamesTheSourcesOfAStartThoughItHasMissedAChangeOfBanks) {
  const Instrument instrument = sim::ingest_instrument();
  std::optional<Settings> stated;
  const EntryComposer::Outlet outlet{[&](const log::Entry& entry) {
                                       const Record record = decode<Record>(entry.head).value();
                                       if (record.settings) stated = record.settings;
                                     },
                                     [] { return int64_t{0}; }};
  Writer old(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
  const Command change{.kind = Kind::kSetDescription,
                       .id = 1,
                       .parts = {{kMakeupPart, {"monitors = ['after']\n"}}},
                       .from_file = true};
  ASSERT_EQ(old.obey({.command = change}).error, "");

  Writer heir(instrument, kTimingSource, old.state(), old.next(), outlet);
  const WriterTask start{.command = {.kind = Kind::kStartRun, .id = 2}};
  if (!heir.can_obey(start)) heir.restore_settings(stated.value());
  ASSERT_TRUE(heir.can_obey(start));
  EXPECT_THAT(heir.obey(start).sources, testing::Contains("after"));
}

TEST(ANewTimingWriter, BackfillsNoPulsesThatAReleaseMayHaveTakenWithoutGeometry) {
  const Instrument instrument = parse_instrument(R"([[instrument]]
    name = "a"
    pulse_hz = 60
    moderator_distance = 8
    bank = [{ name = "b", width = 2, height = 1, first_id = 1 }])");
  const Command place{.kind = Kind::kSetDescription,
                      .id = 1,
                      .parts = {{"place/b", {"distance = 1\ntwo_theta = [40, 85]"}}}};
  Settings placed = instrument.settings;
  ASSERT_EQ(change_settings(placed, place), std::nullopt);
  const EntryComposer::Outlet outlet{[](const log::Entry& /*entry*/) {}, [] { return int64_t{0}; }};
  Writer old(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
  ASSERT_EQ(old.obey({.command = place}).error, "");
  old.obey({.command = {.kind = Kind::kStartRun, .id = 2}});
  Batch batch{.closed = Pulse{12}};
  for (Pulse pulse; pulse < batch.closed; ++pulse) batch.pulses.push_back({pulse});
  old.take({.sequence = 1, .batch = batch}, judge(instrument, kTimingSource, old.state(), batch));

  const auto backfill_after = [&](const StreamState& state) {
    Writer heir(instrument, kTimingSource, state, old.next(), outlet);
    heir.restore_settings(placed);
    const Axis axis{.quantity = Quantity::kWavelength, .low = 1, .high = 6, .bins = 10};
    Command command{.kind = Kind::kSetHistogram, .id = 3, .histogram = {.name = "w", .axis = axis}};
    command.backfill = true;
    return heir.obey({.command = command}).error;
  };
  StreamState state = old.state();
  EXPECT_EQ(backfill_after(state), "");
  state.timing->keeps_run_lacked = false;
  EXPECT_THAT(backfill_after(state), testing::HasSubstr("lack the geometry"));
}

TEST(ANewTimingWriter, BackfillsNoPulsesFromWhileAReleaseHadTakenABanksPlaceAway) {
  const Instrument instrument = parse_instrument(R"([[instrument]]
    name = "a"
    pulse_hz = 60
    moderator_distance = 8
    bank = [{ name = "b", width = 2, height = 1, first_id = 1, distance = 1, two_theta = [4, 8] }])");
  const EntryComposer::Outlet outlet{[](const log::Entry& /*entry*/) {}, [] { return int64_t{0}; }};
  Writer old(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
  Settings settings = instrument.settings;
  const auto place = [&](uint64_t id, const std::string& keys) {
    const Command edit{.kind = Kind::kSetDescription, .id = id, .parts = {{"place/b", {keys}}}};
    ASSERT_EQ(change_settings(settings, edit), std::nullopt);
    ASSERT_EQ(old.obey({.command = edit}).error, "");
  };
  place(1, "");
  old.obey({.command = {.kind = Kind::kStartRun, .id = 2}});
  Batch batch{.closed = Pulse{12}};
  for (Pulse pulse; pulse < batch.closed; ++pulse) batch.pulses.push_back({pulse});
  old.take({.sequence = 1, .batch = batch}, judge(instrument, kTimingSource, old.state(), batch));
  place(3, "distance = 1\ntwo_theta = [4, 8]");

  StreamState released = old.state();
  released.timing->run_lacked = {};
  released.timing->keeps_run_lacked = false;
  Writer heir(instrument, kTimingSource, released, old.next(), outlet);
  heir.restore_settings(settings);
  const Axis axis{.quantity = Quantity::kWavelength, .low = 1, .high = 6, .bins = 10};
  Command command{.kind = Kind::kSetHistogram, .id = 4, .histogram = {.name = "w", .axis = axis}};
  command.backfill = true;
  EXPECT_THAT(heir.obey({.command = command}).error, testing::HasSubstr("lack the geometry"));
}

TEST(ALongInstrument, KeepsItsBandWhileAHistogramConvertsTimes) {
  const Instrument instrument = parse_instrument(R"([[instrument]]
    name = "a"
    pulse_hz = 60
    moderator_distance = 60
    wavelength_start = 2.4
    bank = [{ name = "b", width = 2, height = 1, first_id = 1, distance = 2 }]
    histogram = [{ name = "image" }])");
  const Axis axis{.quantity = Quantity::kWavelength, .low = 0, .high = 2, .bins = 10};
  const Command add{.kind = Kind::kSetHistogram, .id = 1, .histogram = {.name = "w", .axis = axis}};
  const Command unband{.kind = Kind::kSetDescription, .id = 2, .parts = {{"band", {}}}};
  const EntryComposer::Outlet outlet{[](const log::Entry& /*entry*/) {}, [] { return int64_t{0}; }};
  for (auto [first, second] : {std::pair(add, unband), std::pair(unband, add)}) {
    Writer writer(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
    first.at = Pulse{99};
    ASSERT_EQ(writer.obey({.command = first}).error, "");
    EXPECT_THAT(writer.obey({.command = second}).error, testing::HasSubstr("may be wrapped"));
  }
  Writer writer(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
  ASSERT_EQ(writer.obey({.command = add}).error, "");
  EXPECT_THAT(writer.obey({.command = unband}).error, testing::HasSubstr("may be wrapped"));
}

TEST(LostSettings, GiveWayToThoseOfTheLastFrameUnderNewNumbersUnlessTheyAreTheSame) {
  const Instrument instrument = sim::ingest_instrument();
  std::optional<Settings> stated;
  const EntryComposer::Outlet outlet{[&](const log::Entry& entry) {
                                       const Record record = decode<Record>(entry.head).value();
                                       if (record.settings) stated = record.settings;
                                     },
                                     [] { return int64_t{0}; }};
  Writer old(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
  const Settings first = stated.value();
  old.obey({.command = {.kind = Kind::kSetVetoMask, .id = 1, .veto_mask = 5}});
  const Settings second = stated.value();
  old.obey({.command = {.kind = Kind::kSetVetoMask, .id = 2, .at = Pulse{99}, .veto_mask = 6}});

  const auto write_off = [&](Writer& writer, const Settings& shown) {
    const WriterTask order{.command = {.kind = Kind::kNote,
                                       .id = 3,
                                       .if_version = old.state().timing->settings_at.value,
                                       .settings = shown}};
    EXPECT_TRUE(writer.can_obey(order));
    stated.reset();
    writer.obey(order);
    EXPECT_FALSE(writer.missing_settings());
    return *writer.state().timing;
  };
  Writer exact(instrument, kTimingSource, old.state(), old.next(), outlet);
  EXPECT_EQ(write_off(exact, second).planned.size(), 1);
  EXPECT_EQ(stated, second);

  Writer earlier(instrument, kTimingSource, old.state(), old.next(), outlet);
  const TimingState state = write_off(earlier, first);
  EXPECT_TRUE(state.planned.empty());
  EXPECT_EQ(state.veto_mask, first.veto_mask);
  EXPECT_EQ(stated.value().version, second.version + 1);
  EXPECT_GT(stated.value().histograms.at(0).id, first.histograms.back().id);

  write_off(old, first);
  EXPECT_EQ(stated, second);
}

TEST(AnAnswer, ToACommandWithoutATicketOutlastsAnyOthersAndEveryWriter) {
  const Instrument instrument = sim::ingest_instrument();
  std::vector<log::Entry> entries;
  const EntryComposer::Outlet outlet{[&](log::Entry entry) { entries.push_back(std::move(entry)); },
                                     [] { return int64_t{0}; }};
  const auto note = [](uint64_t id) {
    return WriterTask{.command = {.kind = Kind::kNote, .id = id, .at = Pulse{id}, .lasting = true}};
  };
  std::optional<Writer> composer;
  composer.emplace(instrument, kTimingSource, std::nullopt, Offset{}, outlet);
  for (uint64_t id = 1; id <= 700; ++id) {
    composer->obey(note(id));
    if (id % 37 != 0) continue;
    composer.emplace(instrument, kTimingSource, decode<StreamState>(entries.back().state),
                     Offset{entries.size()}, outlet);
    int pages = 0;
    for (; const auto at = composer->kept_answers().missing(); ++pages) {
      EXPECT_FALSE(composer->can_obey(note(id)));
      composer->kept_answers().restore(decode<GivenOrder>(entries.at(at->value).body).value().page);
    }
    EXPECT_EQ(pages, std::popcount(id));
  }
  const auto last_order = composer->state().timing->last_order;
  for (uint64_t id = 1; id <= 700; ++id) EXPECT_EQ(composer->obey(note(id)).at, Pulse{id});
  EXPECT_EQ(composer->state().timing->last_order, last_order);
}

TEST(AnAnswer, IsForgottenAfterAnHourOfEntriesButNotForThoseThatGiveTickets) {
  const Instrument instrument = sim::ingest_instrument();
  Writer composer(instrument, kTimingSource, std::nullopt, Offset{},
                  {[](const log::Entry& /*entry*/) {}, [] { return int64_t{0}; }});
  const WriterTask start{.command = {.kind = Kind::kStartRun, .id = 1}};
  const RunId run = composer.obey(start).run;
  // Nearly an hour later.
  Writer later(instrument, kTimingSource, composer.state(), composer.next() + (kAnswerEntries - 50),
               {[](const log::Entry& /*entry*/) {}, [] { return int64_t{0}; }});
  const WriterTask asking{.command = {.kind = Kind::kStopRun, .id = 2, .wants_ticket = true}};
  for (int entry = 0; entry < 100; ++entry) later.obey(asking);
  const CommandReply repeat = later.obey(start);
  EXPECT_EQ(repeat.error, "");
  EXPECT_EQ(repeat.run, run);
  for (int entry = 0; entry < 100; ++entry) later.probe();
  EXPECT_THAT(later.state().answers, testing::IsEmpty());
}

TEST(RefusedCommands, TakeLittleRoomInEachEntry) {
  const Instrument instrument = sim::ingest_instrument();
  Bytes saved;
  Writer entry_composer(
      instrument, kTimingSource, std::nullopt, Offset{},
      {[&](const log::Entry& entry) { saved = entry.state; }, [] { return int64_t{0}; }});
  WriterTask order{.command = {.kind = Kind::kRemoveHistogram, .name = std::string(1000, 'x')}};
  for (order.command.id = 1; order.command.id <= kMaxAnswers; ++order.command.id) {
    ASSERT_GT(entry_composer.obey(order).error.size(), 1000);
  }
  EXPECT_LT(saved.size(), 16'000);
  order.command.id = 1;
  EXPECT_EQ(entry_composer.obey(order).error, "it was refused before");
}

TEST(ANewWriter, TellsABacklogThatWasShutOutFromIdsThatHaveBegunAgain) {
  const Instrument instrument = sim::ingest_instrument();
  log::Entry last;
  const EntryComposer::Outlet outlet{[&](log::Entry entry) { last = std::move(entry); },
                                     [] { return int64_t{0}; }};
  Writer old(instrument, 1, std::nullopt, Offset{}, outlet);
  old.join(Pulse{});
  old.take({.sequence = 1, .batch = sim::tagged_batch(2000, 1, 1, 2001)}, {});
  old.take({.sequence = 2, .batch = {.closed = Pulse{5000}}}, {});

  const auto shut_out_by_heir = [&](uint64_t sequence, uint64_t pulse) {
    Writer heir(instrument, 1, decode<StreamState>(last.state), Offset{sequence}, outlet);
    heir.take({.sequence = sequence, .batch = sim::tagged_batch(pulse, 1)}, {.refusal = "closed"});
    return decode<Record>(last.head).value_or(Record()).gaps.shut_out;
  };
  EXPECT_EQ(shut_out_by_heir(3, 7), PulseRanges());
  EXPECT_EQ(shut_out_by_heir(4, 2001), (PulseRanges{{Pulse{2001}, Pulse{2002}}}));
}

TEST(UnheardRefusals, TakeLittleRoomInEachEntryAndSurviveATakeover) {
  const Instrument instrument = sim::ingest_instrument();
  Bytes saved;
  const EntryComposer::Outlet outlet{[&](const log::Entry& entry) { saved = entry.state; },
                                     [] { return int64_t{0}; }};
  Writer old(instrument, 1, std::nullopt, Offset{}, outlet);
  std::vector<uint64_t> refused;
  for (uint64_t sequence = 1; sequence <= source::kMaxFlightParcels; ++sequence) {
    if (sequence % 3 != 0) refused.push_back(sequence);
    old.take({.sequence = sequence}, {.refusal = std::string(sequence % 3 != 0 ? 70 : 0, 'x')});
    ASSERT_LT(saved.size(), 256);
  }

  const Writer heir(instrument, 1, decode<StreamState>(saved), old.next(), outlet);
  std::vector<uint64_t> known;
  for (const source::Refusal& refusal : heir.state().session.settled.refusals) {
    known.push_back(refusal.sequence);
  }
  EXPECT_EQ(known, refused);
}

}  // namespace
}  // namespace halvard::ingest
