#include "serve/recount/lost_timing.hpp"

#include "pipeline/ingest/state.hpp"

namespace halvard::recount {

std::vector<WriteOff> orders_for_lost_timing(const History& history, store::OffsetRange hole,
                                             RunId known_run, const std::string& by) {
  const std::string stream = history.instrument().stream_of(kTimingSource);
  const auto state_at = [&](Offset offset) -> std::optional<ingest::TimingState> {
    const std::optional<log::Entry> entry = history.find(stream, offset);
    if (!entry) return std::nullopt;
    return decode<ingest::StreamState>(entry->state).value_or(ingest::StreamState()).timing;
  };
  Offset resume_at = hole.end;
  std::optional<ingest::TimingState> after = state_at(resume_at);
  if (!after) return {};
  // Windows whose settings are lost cannot be counted either. Each barrier states them again.
  while (!history.find(stream, after->settings_at)) {
    std::optional<ingest::TimingState> next = state_at(resume_at + 1);
    if (!next) break;
    after = std::move(next);
    ++resume_at;
  }
  const ingest::TimingState before =
      (hole.begin == Offset{} ? std::nullopt : state_at(hole.begin - 1))
          .value_or(ingest::TimingState());

  const PulseRange pulses{before.forming.begin, after->forming.begin};
  std::vector<WriteOff> orders;
  for (SourceIndex source = kTimingSource + 1; source < history.instrument().sources.size();
       ++source) {
    orders.push_back({source, pulses, by});
  }
  WriteOff timing{kTimingSource, pulses, by, resume_at, after->runs};
  for (RunId id = std::max(known_run, before.last_run) + 1; id <= after->last_run; ++id) {
    if (std::ranges::count(after->runs, id, &RunPlan::id) > 0) continue;
    timing.runs.push_back({.id = id, .begin = pulses.begin, .end = pulses.end});
  }
  orders.push_back(std::move(timing));
  return orders;
}

}  // namespace halvard::recount
