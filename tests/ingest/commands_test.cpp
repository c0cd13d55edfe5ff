// Commands that come late, twice, or from a stale view.

#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "model/instrument/revision.hpp"
#include "pipeline/ingest/orders/recent_answers.hpp"

namespace halvard::sim {
namespace {

using testing::HasSubstr;
using Kind = Command::Kind;

Command spectrum(uint32_t bins) {
  return {.kind = Kind::kSetHistogram,
          .histogram = {.name = "spectrum", .axis = Axis{.high = 16000, .bins = bins}}};
}

class Commands : public testing::Test {
 protected:
  Commands() { rig.play(timing, 6, 12); }

  void forget_answers(const Command& filler) {
    for (size_t count = 0; count < ingest::kMaxAnswers; ++count) rig.command(filler);
  }
  const Ordered& ordered() const { return rig.stream("timing").back().record.ordered.value(); }

  IngestRig rig{4};
  Life& timing = rig.connect("timing");
};

TEST_F(Commands, OfEveryKindHaveNoSecondEffectHoweverLateTheyAreRepeated) {
  const std::vector<Command> kinds{{.kind = Kind::kStartRun},
                                   {.kind = Kind::kStopRun},
                                   spectrum(10),
                                   {.kind = Kind::kRemoveHistogram, .name = "spectrum"},
                                   {.kind = Kind::kSetMask},
                                   {.kind = Kind::kSetVetoMask},
                                   {.kind = Kind::kCloseSource, .name = "left"},
                                   {.kind = Kind::kRestartTiming}};
  uint64_t id = 0;
  for (Command command : kinds) {
    Command asking = command;
    asking.wants_ticket = true;
    command.id = ++id;
    command.ticket = rig.command(asking).ticket;
    EXPECT_EQ(rig.command(command).error, "") << id;
    EXPECT_EQ(rig.command(command).error, "") << id;
    forget_answers(command.kind == Kind::kCloseSource
                       ? Command{.kind = Kind::kCloseSource, .name = "left"}
                       : Command{.kind = Kind::kSetVetoMask});
    EXPECT_THAT(rig.command(command).error, HasSubstr("too old")) << id;
  }
}

TEST_F(Commands, ThatWaitAtAPausedIngestDoNotStopALaterRun) {
  for (const Address& paused : rig.ingests) {
    const RunId first = rig.command({.kind = Kind::kStartRun}).run;
    rig.world.set_paused(paused, true);
    EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, first);
    forget_answers({.kind = Kind::kSetVetoMask});
    EXPECT_EQ(rig.command({.kind = Kind::kStartRun}).run, first + 1);
    rig.world.set_paused(paused, false);
    rig.world.run_for(3s);
    EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, first + 1);
  }
}

TEST_F(Commands, ThatEditAStaleVersionAreRefused) {
  const uint64_t seen = ordered().mask_version;
  EXPECT_EQ(rig.command({.kind = Kind::kSetMask, .mask = {{1, 2}}, .if_version = seen}).error, "");
  EXPECT_THAT(rig.command({.kind = Kind::kSetMask, .if_version = seen}).error,
              HasSubstr("has been changed"));
  EXPECT_EQ(ordered().mask_version, seen + 1);

  Command edit = spectrum(10);
  edit.if_version = 0;
  const HistogramId added = rig.command(edit).histogram;
  EXPECT_THAT(rig.command(edit).error, HasSubstr("has been changed"));
  edit.if_version = added;
  EXPECT_EQ(rig.command(edit).error, "");
}

TEST_F(Commands, ThatEditAMaskAreRefusedIfAPlannedOneHasComeIntoForceSince) {
  rig.command({.kind = Kind::kSetMask, .at = Pulse{20}, .mask = {{1, 5}}});
  const Command edit{.kind = Kind::kSetMask, .if_version = ordered().mask_version};
  Command later = edit;
  later.at = Pulse{30};
  EXPECT_THAT(rig.command(later).error, HasSubstr("is planned for pulse 20"));
  rig.play(timing, 12, 24);
  EXPECT_THAT(rig.command(edit).error, HasSubstr("has been changed"));
}

TEST_F(Commands, ThatEditAHistogramAreRefusedUnlessTheyNameItsPlannedBinning) {
  Command edit = spectrum(20);
  edit.if_version = rig.command(spectrum(10)).histogram;
  edit.at = Pulse{60};
  const HistogramId planned = rig.command(edit).histogram;
  EXPECT_THAT(rig.command(edit).error, HasSubstr("is planned for pulse 60"));
  edit.at.reset();
  EXPECT_THAT(rig.command(edit).error, HasSubstr("is planned for pulse 60"));
  edit.at = Pulse{66};
  edit.if_version = planned;
  EXPECT_EQ(rig.command(edit).error, "");
}

TEST_F(Commands, ThatPlanAnUnchangedRebinAreAnsweredWithTheBinningThatStays) {
  const HistogramId id = rig.command(spectrum(10)).histogram;
  Command again = spectrum(10);
  again.at = Pulse{18};
  EXPECT_EQ(rig.command(again).histogram, id);
  Command edit = spectrum(20);
  edit.at = Pulse{24};
  edit.if_version = id;
  EXPECT_EQ(rig.command(edit).error, "");
}

TEST_F(Commands, ThatRemoveASensorLetItsEarlierReadingsBeSaved) {
  Life& sensors = rig.connect("sensors");
  rig.play(timing, 12, 24);
  const Pulse at =
      rig.command({.kind = Kind::kSetDescription, .parts = {{"sensor/temperature", {}}}}).at;
  rig.play(timing, 24, 36);
  rig.world.run_for(1s);
  EXPECT_EQ(rig.send(sensors, {.readings = {{at - 1, "temperature", 4.2}}}).reason, "");
  EXPECT_THAT(rig.send(sensors, {.readings = {{at, "temperature", 4.2}}}).reason,
              HasSubstr("has no sensor 'temperature' at pulse 24,"));
}

TEST_F(Commands, WithATableThatTakesLongToCarryAreSentOnce) {
  for (const Address& ingest : rig.ingests) rig.world.set_bandwidth(ingest, 30e6);
  const Parts parts{
      {"calibration/left", {"difc_file = 't'", make_table(std::vector<double>(1 << 21))}}};
  size_t sent = 0;
  rig.world.tamper("observer",
                   [&sent](Message& message) { sent += message.type == Command::kType ? 1 : 0; });
  // It is checked, and found too long for its bank, only once it has arrived.
  EXPECT_THAT(
      rig.command({.kind = Kind::kSetDescription, .ticket = Offset{}, .parts = parts}).error,
      HasSubstr("its table needs"));
  EXPECT_EQ(sent, 1);
}

TEST_F(Commands, OfAWholeFileThatAReleaseHasPlannedLeaveALaterEditInForce) {
  const Parts first{{"sensor/a", {"source = 'sensors'"}}};
  const Parts second{{"sensor/b", {"source = 'sensors'"}}};
  Command edit{.kind = Kind::kSetDescription, .at = Pulse{20}, .parts = first, .from_file = true};
  ASSERT_EQ(rig.command(edit).error, "");
  edit = {.kind = edit.kind, .parts = second, .from_file = true, .edited = {"sensor/b"}};
  ASSERT_EQ(rig.command(edit).error, "");
  edit.wants_ticket = true;
  EXPECT_EQ(rig.command(edit).revision.value().parts.size(), 2);
}

TEST_F(Commands, ThatRebinToTheSameBinsKeepTheBinningUnlessTheyAddABackfill) {
  rig.command({.kind = Kind::kStartRun});
  rig.play(timing, 12, 18);
  Command rebin = spectrum(10);
  const HistogramId added = rig.command(rebin).histogram;
  const uint64_t version = ordered().settings_version;
  EXPECT_EQ(rig.command(rebin).histogram, added);
  EXPECT_EQ(ordered().settings_version, version);
  rebin.backfill = true;
  EXPECT_EQ(rig.command(rebin).histogram, added + 1);
  EXPECT_EQ(rig.command(rebin).histogram, added + 1);
}

TEST_F(Commands, ForALaterPulseAreListedUntilThen) {
  rig.command({.kind = Kind::kSetMask, .at = Pulse{20}});
  ASSERT_EQ(ordered().planned.size(), 1);
  EXPECT_EQ(ordered().planned.front().pulse_id, 20);
  rig.play(timing, 12, 24);
  EXPECT_TRUE(ordered().planned.empty());
}

}  // namespace
}  // namespace halvard::sim
