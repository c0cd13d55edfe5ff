#include "base/error.hpp"
#include "serve/offline/late.hpp"
#include "serve/recount/pulse_slices.hpp"
#include "serve/recount/recount.hpp"

namespace halvard::recount {

std::optional<LateSums> count_late(offline::History& history, const offline::Run& run,
                                   const LatePart& part) {
  if (run.summary.late.empty() && run.late.sources.empty()) return std::nullopt;
  const Instrument& instrument = history.instrument();
  Rules rules{run.summary.histograms};
  for (const auto& [version, settings] : run.settings) rules.add(settings);
  const Counter counter(instrument, std::move(rules));
  LateSums late{counter.zero()};
  // Only a reduction knows the readings of late events' pulses.
  std::vector<HistogramSpan> reduced = run.summary.histograms;
  std::erase_if(reduced,
                [](const HistogramSpan& span) { return span.spec.id < Reduction::kIdBit; });
  const PulseSlices slices(history, run, std::move(reduced));
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const auto tally = run.summary.late.find(source);
    // The first ones may be from 14da856, which only tallied them.
    uint64_t only_tallied =
        tally == run.summary.late.end() ? 0 : tally->second.events - tally->second.due;
    const auto count = [&](Offset entry, const Record& record, const Bytes& blocks) {
      if (only_tallied > 0 || entry >= part.of(source).end) {
        if (only_tallied == 0) late.awaited += record.gaps.late;
        only_tallied -= std::min(only_tallied, record.gaps.late);
        return;
      }
      PulseFacts facts = facts_of(run, source, record.pulse);
      facts.sorted = slices.sorted(record.pulse);
      if (record.unplaced) facts = {facts.pulse, facts.settings_version, false, true};
      counter.count(source, facts, blocks, late.sums);
    };
    if (offline::read_late(history, run, source, count) > 0) {
      throw Error("the raw events of run {} were deleted {}", run.summary.plan.id,
                  run.deleted_by ? "by " + *run.deleted_by : "meanwhile");
    }
    late.awaited += KnownLate(run.summary, part, source).unbinned;
  }
  return late;
}

}  // namespace halvard::recount
