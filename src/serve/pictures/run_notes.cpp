#include "serve/pictures/run_notes.hpp"

#include <ranges>

#include "pipeline/frames/summed_sources.hpp"

namespace halvard::gateway {
namespace {

/// A range may hold any number of runs. They are in rising order.
std::string runs_that_have(const std::vector<RunId>& runs) {
  if (runs.size() == 1) return fmt::format("Run {} has", runs.front());
  return fmt::format("Of runs {} to {}, {} have", runs.front(), runs.back(), runs.size());
}

void note_late_events_of_range(const Shortfalls& shortfalls, std::vector<std::string>& notes) {
  std::vector<RunId> runs;
  bool knows_all = true;
  for (const auto& [run, shortfall] : shortfalls) {
    if (shortfall.late_events > 0U) runs.push_back(run);
    knows_all = knows_all && shortfall.late_events;
  }
  if (!runs.empty()) {
    notes.push_back(fmt::format("{} late events. Any that are of these pulses are left out.",
                                runs_that_have(runs)));
  }
  if (!knows_all) {
    notes.emplace_back(
        "These pulses may have late events or omissions, since a run's record was not at hand.");
  }
}

}  // namespace

std::vector<std::string> notes_from_run(const Instrument& instrument, const Summed& summed,
                                        const Span& span, std::optional<SourceIndex> monitor,
                                        const KnownDoubts& known, const Shortfalls& shortfalls) {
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
  if (const uint32_t lacking = summed.extent.runs_to_come; lacking > 0) {
    notes.push_back(fmt::format("{} of the scan's runs are still being added.", lacking));
  }
  if (span.kind != Span::Kind::kRun && span.part == RunPart::kOnTime)
    note_late_events_of_range(shortfalls, notes);
  std::map<SourceIndex, std::vector<RunId>> omitting;
  for (const auto& [id, shortfall] : shortfalls) {
    for (const SourceIndex source : shortfall.omitting) omitting[source].push_back(id);
  }
  for (const auto& [source, runs] : omitting) {
    const auto own = sources_of(instrument.under(summed.spec.makeup), summed.spec);
    if (source != monitor && std::ranges::count(own, source) == 0) continue;
    notes.push_back(fmt::format("{} an omission of '{}', so {} may be off.", runs_that_have(runs),
                                instrument.sources[source].name,
                                runs.size() == 1 ? "its rate" : "their rates"));
  }
  return notes;
}

}  // namespace halvard::gateway
