#include "pipeline/frames/late_events.hpp"

#include <ranges>

namespace halvard {
namespace {

constexpr size_t kMaxLateRanges = 16;

}  // namespace

void note_arrival(PulseRanges& ranges, PulseRange pulses) {
  if (ranges.size() >= kMaxLateRanges) pulses.begin = std::min(pulses.begin, ranges.back().end);
  add_range(ranges, pulses);
}

bool LateEvents::add_to(RunSummary& run) const {
  uint64_t events = 0;
  const Pulse end = run.plan.end.value_or(Pulse::max());
  for (auto its = by_pulse.lower_bound(run.plan.begin); its != by_pulse.end() && its->first < end;
       ++its) {
    events += its->second;
  }
  if (events == 0) return false;
  LateTally& tally = run.late[source];
  if (!tally.came_in.empty() && tally.came_in.back().end >= window.end) return false;
  tally.events += events;
  if (due && tally.due == 0) tally.due_from = window.begin;
  if (due) tally.due += events;
  note_arrival(tally.came_in, window);
  return true;
}

void LateBacklog::put_back(const RunSummary& run) {
  ++backfills;
  for (const auto& [source, tally] : run.late) {
    if (tally.due == 0) continue;
    for (const PulseRange& range : tally.came_in)
      add_range(came_in[source], {std::max(range.begin, tally.due_from), range.end});
  }
}

void LateBacklog::drop_before(SourceIndex source, Pulse end) {
  take_before(came_in[source], end);
  if (came_in[source].empty()) came_in.erase(source);
}

Pulse LateBacklog::first_of(SourceIndex source) const {
  return came_in.contains(source) ? came_in.at(source).front().begin : Pulse::max();
}

uint64_t late_lacking(const HistogramSpan& span, const LateSource& counted) {
  if (!span.backfilled) return 0;
  uint64_t due = 0;
  for (const LateUnderSettings& under : counted.by_settings | std::views::values)
    due += under.pulse < span.end ? under.events : 0;
  return due - std::min(due, counted.spanned_by(span.spec.id).saved);
}

uint64_t late_lacking(const HistogramSpan& span, const LatePart& part) {
  uint64_t lacking = 0;
  for (const LateSource& counted : part.sources | std::views::values)
    lacking += late_lacking(span, counted);
  return lacking;
}

// Each of the two has the events up to some place in the source's stream, so one holds the other's.
KnownLate::KnownLate(const RunSummary& run, const LatePart& part, SourceIndex source) {
  const LateTally tally = run.late.contains(source) ? run.late.at(source) : LateTally();
  const LateSource& counted = part.of(source);
  awaited = tally.due - std::min(tally.due, counted.tallies.saved);
  events = tally.events - tally.due + counted.tallies.saved + awaited;
  for (const HistogramSpan& span : run.histograms)
    unbinned = std::max(unbinned, late_lacking(span, counted));
  reach = {counted.end, tally.came_in.empty() ? Pulse{} : tally.came_in.back().end};
  came_in = tally.came_in;
  for (const PulseRange& range : counted.came_in) add_range(came_in, range);
}

}  // namespace halvard
