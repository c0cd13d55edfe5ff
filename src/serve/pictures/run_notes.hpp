#pragma once

#include <ranges>

#include "formats/source_record.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// What a run's record says against one of its sums, or the `monitor` that divides it, in
/// sentences. `doubts` are the sum's `unheeded_doubts`, and `omitting` the sources with omissions.
inline std::vector<std::string> notes_from_run(const Instrument& instrument, const Summed& summed,
                                               std::optional<SourceIndex> monitor,
                                               const SensorDoubts& doubts,
                                               const std::vector<SourceIndex>& omitting) {
  std::vector<std::string> notes;
  const RunId run = summed.extent.run;
  for (const std::string& sensor : doubts | std::views::keys) {
    notes.push_back(fmt::format(
        "A reading of '{}' came late, so some pulses of run {} may have gone by an outdated value.",
        sensor, run));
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
