#include "pipeline/late/fold.hpp"

#include "base/error.hpp"
#include "compute/fold/folder.hpp"
#include "compute/fold/totals.hpp"
#include "pipeline/frames/late_events.hpp"
#include "pipeline/windows/pulse_blocks.hpp"

namespace halvard::late {
namespace {

/// The histograms that a backfill has stretched over the batch's pulse, and that lack it.
std::vector<const HistogramSpec*> backfills_lacking(const LateSource& counted,
                                                    const RunSummary& run,
                                                    const SavedBatch& batch) {
  std::vector<const HistogramSpec*> lacking;
  if (batch.entry < counted.begin) return lacking;
  for (const HistogramSpan& span : run.histograms) {
    const auto filled = counted.backfilled.find(span.spec.id);
    if (span.backfilled && batch.pulse < span.end &&
        std::ranges::count(batch.settings->histograms, span.spec.id, &HistogramSpec::id) == 0 &&
        (filled == counted.backfilled.end() || filled->second <= batch.entry)) {
      lacking.push_back(&span.spec);
    }
  }
  return lacking;
}

PulseBlocks blocks_of(const SavedBatch& batch) {
  if (batch.unplaced) return {.blocks = batch.blocks, .undeclared = true};
  PulseBlocks blocks = facts_of(*batch.window, batch.pulse, batch.not_live);
  blocks.blocks = batch.blocks;
  return blocks;
}

/// What one `Folder` takes.
struct Pile {
  Settings settings;
  std::vector<PulseBlocks> blocks;
};

/// The source, the version of the settings, and the histogram if it is for a backfill.
using PileKey = std::tuple<SourceIndex, uint64_t, std::optional<HistogramId>>;

/// Also notes in the part that it has them.
std::map<PileKey, Pile> pile_up(const RunSummary& run, std::span<const SavedBatch> batches,
                                LatePart& part) {
  std::map<PileKey, Pile> piles;
  for (const SavedBatch& batch : batches) {
    const auto add = [&](const HistogramSpec* only) {
      Pile& pile = piles[{batch.source, batch.settings->version,
                          only != nullptr ? std::optional(only->id) : std::nullopt}];
      if (pile.blocks.empty()) pile.settings = *batch.settings;
      if (pile.blocks.empty() && only != nullptr) pile.settings.histograms = {*only};
      pile.blocks.push_back(blocks_of(batch));
    };
    LateSource& counted =
        part.sources.try_emplace(batch.source, LateSource{batch.entry, batch.entry}).first->second;
    if (batch.entry >= counted.end) {
      add(nullptr);
      counted.end = batch.entry + 1;
      counted.received_ns = batch.received_ns;
      note_arrival(counted.came_in, {batch.came_at, batch.came_at + 1});
    }
    for (const HistogramSpec* spec : backfills_lacking(counted, run, batch)) {
      add(spec);
      counted.backfilled[spec->id] = batch.entry + 1;
    }
  }
  return piles;
}

}  // namespace

bool lacks(const LatePart& part, const RunSummary& run, const SavedBatch& batch) {
  const LateSource& counted = part.of(batch.source);
  return batch.entry >= counted.end || !backfills_lacking(counted, run, batch).empty();
}

void add_batches(LastingTables& tables, const RunSummary& run, std::span<const SavedBatch> batches,
                 LatePart& part, Counts& bins) {
  Totals totals;
  if (!totals.add(bins)) throw Error("its earlier bins are malformed");
  for (const auto& [key, pile] : pile_up(run, batches, part)) {
    const auto& [source, version, backfill] = key;
    // No readings are at hand, so these events are in no histogram that awaits sensors.
    std::optional<Counts> counts =
        Folder(tables, source, pile.settings, /*sensors_known=*/true).fold(pile.blocks);
    if (!counts) throw Error("some of its events are malformed");
    LateSource& counted = part.sources.at(source);
    for (const HistogramSpec& spec : pile.settings.histograms)
      counted.spanned[spec.id] += counts->tallies;
    // The part's tallies have a backfill's events already.
    if (backfill) counts->tallies = {};
    counted.tallies += counts->tallies;
    LateUnderSettings& under = counted.by_settings[version];
    under = {pile.blocks.front().pulse, under.events + counts->tallies.saved};
    if (!totals.add(*counts)) throw Error("its bins do not fit its histograms");
  }
  bins = totals.to_counts();
}

}  // namespace halvard::late
