#pragma once

#include <ranges>

#include "formats/source_record.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/pictures/unheeded_doubts.hpp"

namespace halvard::gateway {

/// What a run's record says against one of its sums, or the `monitor` that divides it, in
/// sentences. `omitting` are the sources with omissions.
inline std::vector<std::string> notes_from_run(const Instrument& instrument, const Summed& summed,
                                               const Span& span, std::optional<SourceIndex> monitor,
                                               const KnownDoubts& known,
                                               const std::vector<SourceIndex>& omitting) {
  std::vector<std::string> notes;
  const RunId run = summed.extent.run;
  const SensorDoubts doubts = known.unheeded_by(summed);
  for (const std::string& sensor : doubts | std::views::keys) {
    notes.push_back(fmt::format(
        "A reading of '{}' came late, so some {} may have gone by an outdated value.", sensor,
        run != kNoRun ? fmt::format("pulses of run {}", run) : "of these pulses"));
  }
  if (span.bounded() && !known.are_all_for(summed)) {
    notes.emplace_back(
        "It is not known whether a reading came too late for these pulses, since no run's record "
        "was at hand for some of them.");
  }
  for (const SourceIndex source : omitting) {
    const auto own = sources_of(instrument.under(summed.spec.makeup), summed.spec);
    if (source != monitor && std::ranges::count(own, source) == 0) continue;
    notes.push_back(fmt::format("Run {} has an omission of '{}', so its rate may be off.", run,
                                instrument.sources[source].name));
  }
  return notes;
}

}  // namespace halvard::gateway
