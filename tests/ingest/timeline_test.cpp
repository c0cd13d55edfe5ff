#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "model/instrument/validate.hpp"
#include "pipeline/ingest/orders/command_client.hpp"

namespace halvard::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = Command::Kind;

HistogramSpec spectrum(uint32_t bins) {
  return {.name = "spectrum", .axis = Axis{.high = 16000, .bins = bins}};
}

class Timeline : public testing::Test {
 protected:
  /// Each window as "begin-end", with "r" and its run, and with "skipped" if it has no pulses.
  std::vector<std::string> cuts() const {
    std::vector<std::string> all;
    for (const Window& window : rig.windows()) {
      all.push_back(fmt::format("{}-{}{}{}", window.begin, window.end,
                                window.run == kNoRun ? "" : fmt::format(" r{}", window.run),
                                window.pulses.empty() ? " skipped" : ""));
    }
    return all;
  }

  const Settings& settings_of(const Window& window) const {
    const Settings& settings =
        rig.stream("timing").at(window.settings_at.value).record.settings.value();
    EXPECT_EQ(settings.version, window.settings_version);
    return settings;
  }

  RunPlan last_plan() const {
    RunPlan plan;
    for (const Seen& seen : rig.stream("timing")) {
      if (!seen.record.runs.empty()) plan = seen.record.runs.back();
    }
    return plan;
  }

  IngestRig rig{2};
  Life& timing = rig.connect("timing");
};

TEST_F(Timeline, WindowsTileAllPulsesAndAJumpCostsOne) {
  rig.play(timing, 100, 110);
  rig.play(timing, 9'000'000'001, 9'000'000'008);
  rig.send(timing, {.sign_off = true});
  EXPECT_THAT(cuts(), ElementsAre("0-100 skipped", "100-102", "102-108", "108-110",
                                  "110-9000000001 skipped", "9000000001-9000000006",
                                  "9000000006-9000000008"));
  EXPECT_TRUE(rig.stream("timing").back().record.idle);
  EXPECT_EQ(rig.stream("timing").front().record.settings.value().version, 1);
}

TEST_F(Timeline, PulsesMayBeDeclaredOutOfOrder) {
  rig.send(timing, {.pulses = {{{8}}, {{6}}, {{11}}}});
  rig.send(timing, {.pulses = {{{7}}, {{10}}, {{9}}}, .closed = {12}});
  EXPECT_THAT(cuts(), ElementsAre("0-6 skipped", "6-12"));
  EXPECT_TRUE(std::ranges::is_sorted(rig.windows()[1].pulses, {}, &PulseInfo::pulse));
}

TEST_F(Timeline, RunsFollowEachOtherBackToBack) {
  EXPECT_EQ(rig.command({.kind = Kind::kStartRun, .at = Pulse{8}, .name = "one"}).run, 1);
  EXPECT_THAT(rig.command({.kind = Kind::kStartRun}).error, HasSubstr("has not been stopped"));
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun, .at = Pulse{15}}).run, 1);
  EXPECT_THAT(rig.command({.kind = Kind::kStartRun, .at = Pulse{14}}).error, HasSubstr("until"));
  EXPECT_EQ(rig.command({.kind = Kind::kStartRun}).at, Pulse{15});
  rig.play(timing, 6, 20);
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun, .by = "ada"}).at, Pulse{20});
  EXPECT_THAT(cuts(),
              ElementsAre("0-6 skipped", "6-8", "8-12 r1", "12-15 r1", "15-18 r2", "18-20 r2"));
  EXPECT_EQ(last_plan().stopped_by, "ada");
  EXPECT_THAT(rig.command({.kind = Kind::kStopRun}).error, HasSubstr("no run"));
  EXPECT_THAT(rig.command({.kind = Kind::kStopRun, .run = 1}).error, HasSubstr("already stopped"));
  EXPECT_THAT(rig.command({.kind = Kind::kStartRun, .at = Pulse{19}}).error, HasSubstr("passed"));
}

TEST_F(Timeline, ARunCanBeStartedAndStoppedWhileTimingIsIdle) {
  rig.play(timing, 6, 9);
  rig.send(timing, {.sign_off = true});
  rig.command({.kind = Kind::kStartRun});
  rig.command({.kind = Kind::kStopRun});
  EXPECT_EQ(last_plan().begin, Pulse{9});
  EXPECT_EQ(last_plan().end, Pulse{9});
  rig.command({.kind = Kind::kStartRun});
  rig.play(rig.connect("timing"), 60, 66);
  EXPECT_THAT(cuts(), ElementsAre("0-6 skipped", "6-9", "9-60 skipped", "60-66 r2"));
}

TEST_F(Timeline, StoppingARunThatHasNotBegunCancelsIt) {
  rig.play(timing, 6, 12);
  rig.command({.kind = Kind::kStartRun, .at = Pulse{1'000'000}});
  EXPECT_EQ(rig.command({.kind = Kind::kStopRun}).run, 1);
  EXPECT_EQ(last_plan().end, last_plan().begin);
  EXPECT_EQ(rig.command({.kind = Kind::kStartRun}).at, Pulse{12});
}

TEST_F(Timeline, AStopCanBeBroughtForwardButNotPutOff) {
  rig.play(timing, 6, 12);
  rig.command({.kind = Kind::kStartRun});
  rig.command({.kind = Kind::kStopRun, .at = Pulse{60}});
  EXPECT_THAT(rig.command({.kind = Kind::kStopRun, .at = Pulse{90}, .run = 1}).error,
              HasSubstr("run 1 stops at pulse 60"));
  EXPECT_EQ(last_plan().end, Pulse{60});
  EXPECT_THAT(rig.command({.kind = Kind::kStopRun, .at = Pulse{30}}).error, IsEmpty());
  EXPECT_EQ(last_plan().end, Pulse{30});
}

TEST_F(Timeline, ARunKeepsOnlySoManyEarlierBinnings) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{6}});
  Command rebin{.kind = Kind::kSetHistogram, .histogram = spectrum(1U << 20)};
  for (uint64_t pulse = 6; pulse < 6 + 47; ++pulse) {
    rig.play(timing, pulse, pulse + 1);
    ASSERT_THAT(rig.command(rebin).error, IsEmpty());
    ++rebin.histogram.axis->high;
  }
  EXPECT_THAT(rig.command(rebin).error, HasSubstr("run 1 keeps as many earlier binnings"));
  rig.command({.kind = Kind::kStopRun});
  EXPECT_THAT(rig.command(rebin).error, IsEmpty());
}

TEST_F(Timeline, TheRegionsOfARunsEarlierBinningsCountTowardsThatLimit) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{6}});
  Command redraw{.kind = Kind::kSetHistogram, .histogram = spectrum(1)};
  redraw.histogram.region.assign(kMaxRanges, {1, 1});
  uint64_t pulse = 6;
  for (; pulse < 100 && rig.command(redraw).error.empty(); ++pulse) {
    rig.play(timing, pulse, pulse + 1);
    ++redraw.histogram.axis->high;
  }
  EXPECT_THAT(rig.command(redraw).error, HasSubstr("run 1 keeps as many earlier binnings"));
}

TEST_F(Timeline, BinningsPlannedAheadCountTowardsAnyRunThatMaySpanThem) {
  Command rebin{.kind = Kind::kSetHistogram, .histogram = spectrum(1U << 20)};
  rebin.histogram.groups_per_bank = 2;
  for (uint64_t step = 0; step < 11; ++step) {
    rebin.at = Pulse{100 + step};
    ASSERT_THAT(rig.command(rebin).error, IsEmpty());
  }
  EXPECT_THAT(rig.command(rebin).error, HasSubstr("present and planned histograms would have"));
}

TEST_F(Timeline, ATimePresetCountsDeclaredPulses) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{7}, .preset = {.seconds = 0.1}});
  rig.play(timing, 6, 10);
  rig.play(timing, 100, 110);
  EXPECT_EQ(last_plan().end, Pulse{103});
  EXPECT_EQ(last_plan().stopped_by, "preset");
}

TEST_F(Timeline, AChargePresetLeavesOutVetoedPulses) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{6}, .preset = {.charge_uah = 1}});
  Batch batch{.closed = {30}};
  for (uint64_t pulse = 6; pulse < 30; ++pulse) {
    batch.pulses.push_back({{pulse}, 0, 0.1, pulse == 8 ? 4U : 0U});
  }
  rig.send(timing, batch);
  EXPECT_THAT(cuts(), ElementsAre("0-6 skipped", "6-12 r1", "12-17 r1", "17-18", "18-24", "24-30"));
}

TEST_F(Timeline, ChangesThatOneBatchPassesEachGetTheirOwnSettings) {
  rig.command({.kind = Kind::kSetVetoMask, .at = Pulse{10}, .veto_mask = 2});
  rig.command({.kind = Kind::kSetMask, .at = Pulse{8}, .mask = {{3, 4}}});
  Batch batch{.closed = {12}};
  for (uint64_t pulse = 6; pulse < 12; ++pulse) batch.pulses.push_back({{pulse}, 0, 0, 1});
  rig.send(timing, batch);
  ASSERT_THAT(cuts(), ElementsAre("0-6 skipped", "6-8", "8-10", "10-12"));
  const std::vector<Window> windows = rig.windows();
  EXPECT_THAT(settings_of(windows[1]).mask, IsEmpty());
  EXPECT_EQ(settings_of(windows[2]).mask.size(), 1);
  EXPECT_EQ(settings_of(windows[3]).veto_mask, 2);
  EXPECT_TRUE(windows[2].pulses.back().vetoed);
  EXPECT_FALSE(windows[3].pulses.front().vetoed);
}

TEST_F(Timeline, ARebinnedHistogramGetsANewIdAndItsBackfill) {
  rig.command({.kind = Kind::kStartRun});
  rig.play(timing, 6, 9);
  const auto first = rig.command({.kind = Kind::kSetHistogram, .histogram = spectrum(10)});
  rig.play(timing, 9, 14);
  const auto second =
      rig.command({.kind = Kind::kSetHistogram, .histogram = spectrum(20), .backfill = true});
  EXPECT_GT(second.histogram, first.histogram);
  const Backfill backfill = rig.stream("timing").back().record.backfills.at(0);
  EXPECT_EQ(backfill.end, Pulse{14});
  EXPECT_EQ(backfill.run, 1);
  rig.play(timing, 14, 18);
  EXPECT_EQ(settings_of(rig.windows().back()).histograms.at(1), backfill.histogram);
}

TEST_F(Timeline, WrongCommandsAreRefusedWithTheirCause) {
  const auto error = [&](Command command) { return rig.command(std::move(command)).error; };
  EXPECT_THAT(error({.kind = Kind::kSetHistogram, .histogram = spectrum(0)}), HasSubstr("bins"));
  EXPECT_THAT(error({.kind = Kind::kRemoveHistogram, .name = "imag"}), HasSubstr("'image'"));
  EXPECT_THAT(error({.kind = Kind::kCloseSource, .name = "lef"}), HasSubstr("'left'"));
  EXPECT_THAT(error({.preset = {.seconds = -1}}), HasSubstr("preset"));
  EXPECT_THAT(error({.preset = {.counts = 1, .monitor = "left"}}), HasSubstr("no monitor"));
  EXPECT_THAT(error({.name = std::string(2000, 'x')}), HasSubstr("at most"));
  EXPECT_EQ(error({.kind = Kind::kRemoveHistogram, .at = Pulse{50}, .name = "image"}), "");
  EXPECT_THAT(error({.kind = Kind::kRemoveHistogram, .name = "image"}), HasSubstr("pulse 50"));
}

TEST_F(Timeline, ARepeatGetsTheFirstAnswerEvenAfterATakeover) {
  rig.play(timing, 6, 9);
  const Command start{.kind = Kind::kStartRun, .id = 77, .preset = {.seconds = 0.05}};
  const CommandReply first = rig.command(start);
  rig.world.kill(rig.serving("timing"));
  rig.play(timing, 9, 30);
  const CommandReply second = rig.command(start);
  EXPECT_EQ(second.at, first.at);
  EXPECT_EQ(second.run, 1);
  EXPECT_EQ(last_plan().id, 1);
}

TEST_F(Timeline, SettingsSurviveATakeoverAndAreRestatedAtEachBarrier) {
  rig.command({.kind = Kind::kSetMask, .mask = {{3, 4}}});
  rig.command({.kind = Kind::kSetVetoMask, .at = Pulse{100}, .veto_mask = 2});
  rig.play(timing, 6, 30);
  rig.world.kill(rig.serving("timing"));
  rig.play(timing, 30, 130);
  size_t barriers = 0;
  for (const Seen& seen : rig.stream("timing")) {
    if (!seen.record.barrier) continue;
    ++barriers;
    EXPECT_EQ(seen.record.settings.value().mask.size(), 1);
  }
  EXPECT_EQ(barriers, 2);
  EXPECT_EQ(settings_of(rig.windows().back()).veto_mask, 2);
}

TEST_F(Timeline, CommandsReachALiveWriterWithoutEtcd) {
  rig.play(timing, 6, 12);
  rig.world.set_etcd_up(false);
  for (const Address& ingest : rig.ingests) {
    const auto client = make_command_client(rig.world.add_client("asks-" + ingest), {ingest});
    std::optional<CommandReply> reply;
    const Pending pending = client->send({.kind = Kind::kSetVetoMask}, [&](auto r) { reply = r; });
    ASSERT_TRUE(rig.world.run_until([&] { return reply.has_value(); }, 50ms));
    EXPECT_EQ(reply->error, "");
  }
}

TEST_F(Timeline, ACommandIsAnsweredThoughEachAnswerTakesOverTwoSeconds) {
  rig.play(timing, 6, 12);
  rig.world.set_latency(600ms, 610ms);
  const Instant asked = rig.world.now();
  EXPECT_EQ(rig.command({.kind = Kind::kSetVetoMask}).error, "");
  EXPECT_GT(rig.world.now() - asked, 4s) << "its ticket and its answer were not slow";
}

TEST_F(Timeline, ACommandWithNoIngestEndsInDoubt) {
  for (const Address& ingest : rig.ingests) rig.world.kill(ingest);
  const CommandReply reply = rig.command({.kind = Kind::kStartRun});
  EXPECT_TRUE(reply.in_doubt);
  EXPECT_THAT(reply.error, HasSubstr("no ingest"));
}

}  // namespace
}  // namespace halvard::sim
