#include "pipeline/deletion/export_cover.hpp"

#include <gtest/gtest.h>

#include "base/at_level.hpp"
#include "model/instrument/load.hpp"

namespace halvard::deletion {
namespace {

constexpr SourceIndex kBank = 1;

class ExportCoverTest : public testing::Test {
 protected:
  void come_late(uint64_t events, Pulse at) {
    LateEvents{{}, kBank, {at, at + 6}, {{Pulse{15}, events}}, true}.add_to(run);
  }
  catalogue::Manifest file(uint64_t events, uint64_t late_deleted = 0) const {
    const KnownLate late(run, record.late, kBank);
    return {.landmark = {run.totals_at.value()},
            .sources = {{kBank, {events, late.events - late_deleted, late_deleted, late.reach}}}};
  }
  ExportCover cover() const { return cover_of(instrument, run, record); }

  Instrument instrument = parse_instrument(R"([[instrument]]
    name = "x"
    pulse_hz = 60
    bank = [{ name = "a", width = 8, height = 1, first_id = 1 }])");
  RunSummary run{.plan = {.id = 1, .begin = {10}, .end = Pulse{20}},
                 .exposure = {.tallies = {{}, {.saved = 100}}},
                 .totals_at = Offset{9}};
  catalogue::Record record;
};

TEST_F(ExportCoverTest, EndsWithLaterEventsAndReturnsWithASupplement) {
  EXPECT_FALSE(cover().whole());
  come_late(3, {30});
  record.exported = file(100);
  EXPECT_TRUE(cover().whole());
  come_late(7, {60});
  EXPECT_EQ(cover().late_lacking, 7U);
  record.supplement = file(0, 3);
  EXPECT_TRUE(cover().whole());
  record.late.sources[kBank] = {.end = {80}, .tallies = {.saved = 11}};
  EXPECT_EQ(cover().late_lacking, 1U);
}

TEST_F(ExportCoverTest, NeedsAWholeFileOfThisVeryRun) {
  record.supplement = file(0);
  EXPECT_FALSE(cover().whole());
  record.exported = file(99);
  EXPECT_FALSE(cover().whole());
  record.exported = file(100);
  run.totals_at = Offset{10};
  EXPECT_FALSE(cover().whole());
}

TEST_F(ExportCoverTest, ANoteWithoutAManifestVouchesForNothing) {
  record.notes[catalogue::kExportNote] = "{}";
  EXPECT_FALSE(cover().whole());
  EXPECT_TRUE(late_bound(instrument, run.plan, cover(), {}).reach.empty());
  come_late(2, {30});
  EXPECT_EQ(cover().late_lacking, 2U);
}

TEST_F(ExportCoverTest, OnlyFilesThatAreIntactCountAndEachIsReadOnce) {
  (record.exported = file(100))->path = "own";
  (record.exported_by_hand = file(100))->path = "copy";
  come_late(3, {30});
  (record.supplement = file(0))->path = "late";
  std::string read;
  const auto without = [&](const std::string& gone) {
    read.clear();
    return checked_cover_of(instrument, run, record, [&](const catalogue::Manifest& one) {
      read += one.path + " ";
      return gone.find(one.path) == std::string::npos;
    });
  };
  EXPECT_TRUE(without("").whole());
  EXPECT_EQ(read, "own late ");
  EXPECT_TRUE(without("own").whole());
  EXPECT_EQ(read, "own copy late ");
  EXPECT_FALSE(without("own copy").on_time);
  EXPECT_EQ(without("late").late_lacking, 3U);
}

TEST_F(ExportCoverTest, LateEventsAreSparedUntilTheyAreCounted) {
  come_late(3, {30});
  come_late(7, {60});
  record.exported = file(100);
  const LateBacklog uncounted{{{kBank, {{{60}, {66}}}}}};
  const LateReach reach = late_bound(instrument, run.plan, cover(), uncounted).reach.at("x/a");
  EXPECT_TRUE(reach.covers({5}, {35}));
  EXPECT_FALSE(reach.covers({9}, {60}));
}

TEST_F(ExportCoverTest, AnOrderSaysHowManyLateEventsItTakesThatNoFileHas) {
  const auto unfiled = [this](const LateBacklog& uncounted) {
    return late_bound(instrument, run.plan, cover(), uncounted).unfiled["x/a"];
  };
  come_late(3, {30});
  come_late(7, {60});
  record.late.sources[kBank] = {.end = {80}, .tallies = {.saved = 3}};
  EXPECT_EQ(unfiled({{{kBank, {{{60}, {66}}}}}}), 3U);
  record.late.sources[kBank] = {.end = {90}, .tallies = {.saved = 10}};
  EXPECT_EQ(unfiled({}), 10U);
  {
    const AtLevel unraised(kFirstLevel);
    EXPECT_EQ(unfiled({}), 0U);
  }
  record.exported = file(100);
  EXPECT_EQ(unfiled({}), 0U);
}

TEST_F(ExportCoverTest, CountedLateEventsAreSparedUntilABackfilledHistogramHasThem) {
  come_late(3, {30});
  LateSource& counted = record.late.sources[kBank] = {.end = {80}, .tallies = {.saved = 3}};
  counted.by_settings[0].events = 3;
  run.histograms.push_back({.spec = {.id = 4}, .begin = {10}, .end = {20}, .backfilled = true});
  LateBacklog uncounted;
  uncounted.put_back(run);
  EXPECT_TRUE(late_bound(instrument, run.plan, cover(), uncounted).reach.empty());
  counted.spanned[4].saved = 3;
  EXPECT_TRUE(late_bound(instrument, run.plan, cover(), {}).reach.at("x/a").covers({5}, {35}));
}

}  // namespace
}  // namespace halvard::deletion
