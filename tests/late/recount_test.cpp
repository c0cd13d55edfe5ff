// The recount's own counter must notice any wrong bin or tally of a late part.

#include "serve/recount/recount.hpp"

#include <gmock/gmock.h>

#include "formats/batch.hpp"
#include "model/instrument/load.hpp"
#include "pipeline/frames/late_events.hpp"
#include "pipeline/late/fold.hpp"

namespace halvard::recount {
namespace {

class LateRecount : public testing::Test {
 protected:
  static Bytes one_event(uint32_t pixel) {
    return event_batch({10}, std::array{pixel}, std::array{5}).blocks;
  }

  /// For a late part that was given one pixel's event, where the recount finds another's.
  std::vector<std::string> differences(uint32_t folded, uint32_t found, bool unplaced = false) {
    offline::Run run{.summary = {.plan = {.begin = {10}, .end = Pulse{11}},
                                 .histograms = {{instrument_.settings.histograms[0], {10}, {11}}}}};
    const auto window = std::make_shared<Window>(
        Window{.begin = {10}, .end = {11}, .pulses = {{.pulse = {10}}}, .records_gaps = true});
    const late::SavedBatch batch{1,        {7},
                                 {10},     {20},
                                 unplaced, one_event(folded),
                                 window,   std::make_shared<Settings>(instrument_.settings)};
    LastingTables tables(instrument_);
    late::add_batches(tables, run.summary, std::array{batch, batch}, run.late, run.late_totals);

    Rules rules{run.summary.histograms};
    rules.add(instrument_.settings);
    const Counter counter(instrument_, rules);
    LateSums late{counter.zero()};
    counter.count(1,
                  {.pulse = {10}, .settings_version = instrument_.settings.version, .binned = true},
                  one_event(found), late.sums);
    return compare(instrument_, run, counter.zero(), late).differences;
  }

  Instrument instrument_ = parse_instrument(R"([[instrument]]
    name = "x"
    pulse_hz = 60
    bank = [{ name = "a", width = 8, height = 1, first_id = 1 }]
    histogram = [{ name = "image" }])");
};

TEST_F(LateRecount, AgreesWithAPartThatWasGivenABatchTwice) {
  EXPECT_THAT(differences(2, 2), testing::IsEmpty());
}

TEST_F(LateRecount, NamesAWrongBinOrTally) {
  using testing::StartsWith;
  EXPECT_THAT(differences(2, 3),
              testing::ElementsAre(StartsWith("bin 1 of the late part of histogram image: 0"),
                                   StartsWith("bin 2 of the late part of histogram image: 1")));
  EXPECT_THAT(differences(2, 2, /*unplaced=*/true),
              testing::Contains(StartsWith("events in undeclared pulses of a in the late part")));
}

TEST_F(LateRecount, AHistogramLacksItsLateEventsFromItsBackfillUntilTheyAreCountedAgain) {
  const auto window = std::make_shared<Window>(Window{.begin = {10},
                                                      .end = {12},
                                                      .pulses = {{.pulse = {10}}, {.pulse = {11}}},
                                                      .records_gaps = true});
  const auto first = std::make_shared<Settings>(instrument_.settings);
  const auto later = std::make_shared<Settings>(*first);
  later->version += 2;
  const std::array batches{
      late::SavedBatch{1, {7}, {10}, {20}, false, one_event(2), window, first},
      late::SavedBatch{1, {8}, {11}, {20}, false, one_event(2), window, later}};
  offline::Run run{.summary = {.plan = {.begin = {10}, .end = Pulse{12}}}};
  LastingTables tables(instrument_);
  late::add_batches(tables, run.summary, batches, run.late, run.late_totals);

  // It was replaced in its turn, before the second event's pulse.
  HistogramSpan span{.spec = first->histograms[0], .begin = {10}, .end = {11}, .backfilled = true};
  ++span.spec.id;
  run.summary.histograms = {span};
  EXPECT_EQ(late_lacking(span, run.late), 1);
  EXPECT_EQ(KnownLate(run.summary, run.late, 1).unbinned, 1);

  Rules rules{run.summary.histograms};
  rules.add(*first);
  const Counter counter(instrument_, rules);
  LateSums late{counter.zero()};
  for (const Pulse pulse : {Pulse{10}, Pulse{11}}) {
    counter.count(1, {.pulse = pulse, .settings_version = first->version, .binned = true},
                  one_event(2), late.sums);
  }
  EXPECT_THAT(compare(instrument_, run, counter.zero(), late).differences, testing::IsEmpty());

  late::add_batches(tables, run.summary, batches, run.late, run.late_totals);
  EXPECT_EQ(late_lacking(span, run.late), 0);
  EXPECT_EQ(compare(instrument_, run, counter.zero(), late).late_events, 2);
  EXPECT_THAT(compare(instrument_, run, counter.zero(), late).differences, testing::IsEmpty());
}

}  // namespace
}  // namespace halvard::recount
