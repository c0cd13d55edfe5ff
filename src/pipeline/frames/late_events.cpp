#include "pipeline/frames/late_events.hpp"

#include <functional>
#include <ranges>

#include "pipeline/frames/run_gaps.hpp"

namespace halvard {
namespace {

constexpr size_t kMaxLateRanges = 16;

bool tally_events(const LateEvents& late, RunSummary& run) {
  uint64_t events = 0;
  const Pulse end = run.plan.end.value_or(Pulse::max());
  for (auto its = late.by_pulse.lower_bound(run.plan.begin);
       its != late.by_pulse.end() && its->first < end; ++its) {
    events += its->second;
  }
  if (events == 0) return false;
  LateTally& tally = run.late[late.source];
  if (!tally.came_in.empty() && tally.came_in.back().end >= late.window.end) return false;
  tally.events += events;
  if (late.due && tally.due == 0) tally.due_from = late.window.begin;
  if (late.due) tally.due += events;
  note_arrival(tally.came_in, late.window);
  return true;
}

/// Whether the run's part of the pulses is known to lie in one of the sensor's gaps.
bool had_no_value(const RunSummary& run, const std::string& sensor, PulseRange pulses) {
  const PulseRange own = part_in(run.plan, pulses);
  const auto holds = [&own](PulseRange gap) {
    return gap.begin <= own.begin && own.end <= gap.end;
  };
  const auto gaps = run.sensor_gaps.find(sensor);
  // In a full list, a gap may be two that were joined.
  return gaps != run.sensor_gaps.end() && std::ssize(gaps->second) < kMaxListedGaps &&
         std::ranges::any_of(gaps->second, holds);
}

/// The same for one of the source's gaps.
bool was_not_live(const RunSummary& run, SourceIndex source, PulseRange pulses) {
  const PulseRange own = part_in(run.plan, pulses);
  return std::ranges::any_of(run.gaps, [&](const RunGap& gap) {
    return gap.source == source && gap.pulses.begin <= own.begin && own.end <= gap.pulses.end;
  });
}

/// Lists those of the pulses that are the run's, and returns whether any is new.
template <class Key>
bool list_own(const RunPlan& plan, const PulseRanges& pulses, std::map<Key, PulseRanges>& lists,
              const Key& key) {
  bool changed = false;
  for (const PulseRange& range : pulses) {
    const PulseRange own = part_in(plan, range);
    if (own.empty()) continue;
    const PulseRanges before = lists[key];
    list_range(lists[key], own);
    changed = changed || lists[key] != before;
  }
  return changed;
}

/// `at` is the commit that told of the pulses. Returns whether that is news to the run.
bool note_late_doubt(RunSummary& run, const std::string& sensor, const PulseRanges& pulses,
                     Offset at) {
  const auto is_own = [&run](PulseRange range) { return !part_in(run.plan, range).empty(); };
  if (std::ranges::none_of(pulses, is_own)) return false;
  LateDoubt& doubt = run.late_doubts[sensor];
  const LateDoubt before = doubt;
  for (const PulseRange& range : pulses) list_range(doubt.pulses, part_in(run.plan, range));
  std::map<Offset, Offset>& told = doubt.told_in;
  if (told.empty() || (told.rbegin()->second < at && told.size() < kMaxLateRanges)) told[at] = at;
  told.rbegin()->second = std::max(told.rbegin()->second, at + 1);
  return doubt != before;
}

}  // namespace

void note_arrival(PulseRanges& ranges, PulseRange pulses) {
  if (ranges.size() >= kMaxLateRanges) pulses.begin = std::min(pulses.begin, ranges.back().end);
  add_range(ranges, pulses);
}

bool LateEvents::add_to(RunSummary& run) const {
  bool changed = tally_events(*this, run);
  PulseRanges missed = shut_out;
  std::erase_if(missed, std::bind_front(was_not_live, std::cref(run), source));
  changed = list_own(run.plan, missed, run.shut_out, source) || changed;
  for (auto [name, pulses] : doubts) {
    std::erase_if(pulses, std::bind_front(had_no_value, std::cref(run), name));
    changed = note_late_doubt(run, name, pulses, at) || changed;
    if (!list_own(run.plan, pulses, run.sensor_doubts, name)) continue;
    if (run.sensors.contains(name)) run.sensors.at(name).marked = true;
    changed = true;
  }
  return changed;
}

void LateEvents::drop_within(const RunPlan& plan) {
  const auto is_within = [&](PulseRange pulses) { return part_in(plan, pulses) == pulses; };
  std::erase_if(by_pulse, [&](const auto& one) { return is_within({one.first, one.first + 1}); });
  std::erase_if(shut_out, is_within);
  for (PulseRanges& pulses : doubts | std::views::values) std::erase_if(pulses, is_within);
}

Pulse LateEvents::earliest() const {
  Pulse first = by_pulse.empty() ? Pulse::max() : by_pulse.begin()->first;
  const auto lower = [&first](const PulseRanges& pulses) {
    if (!pulses.empty()) first = std::min(first, pulses.front().begin);
  };
  lower(shut_out);
  std::ranges::for_each(doubts | std::views::values, lower);
  return first;
}

std::map<SourceIndex, Omissions> omissions_of(const RunSummary& run) {
  std::map<SourceIndex, Omissions> all = run.omissions;
  for (const auto& [source, pulses] : run.shut_out) {
    all[source].add(
        {1, fmt::format(
                "it had events of pulses {} to {} after it had closed them, so "
                "unless those were repeats or of pulses that do not count, its rate is too low",
                id_of(pulses.front().begin), id_of(pulses.back().end - 1))});
  }
  return all;
}

uint64_t amount_of_late_doubt(const RunSummary& run) {
  uint64_t amount = 0;
  const auto add = [&amount](const PulseRanges& pulses) {
    for (const PulseRange& range : pulses) amount += range.end - range.begin;
  };
  std::ranges::for_each(run.shut_out | std::views::values, add);
  for (const auto& [name, doubt] : run.late_doubts) {
    add(doubt.pulses);
    if (run.sensor_doubts.contains(name)) add(run.sensor_doubts.at(name));
  }
  return amount;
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
