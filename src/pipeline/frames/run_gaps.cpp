#include "pipeline/frames/run_gaps.hpp"

#include "model/instrument/instrument.hpp"

namespace halvard {
namespace {

/// The source's latest gap if it ends at `pulse`, or else `gaps.end()`.
auto gap_ending_at(std::vector<RunGap>& gaps, SourceIndex source, Pulse pulse) {
  const auto own = std::ranges::equal_range(gaps, source, {}, &RunGap::source);
  return !own.empty() && own.back().pulses.end == pulse ? own.end() - 1 : gaps.end();
}

void begin_gap(std::vector<RunGap>& gaps, const RunGap& gap, ptrdiff_t most) {
  const auto own = std::ranges::equal_range(gaps, gap.source, {}, &RunGap::source);
  if (std::ssize(own) >= most) {
    gaps.erase(std::ranges::min_element(
        own, {}, [](const RunGap& one) { return one.pulses.end - one.pulses.begin; }));
  }
  gaps.insert(std::ranges::upper_bound(gaps, gap.source, {}, &RunGap::source), gap);
}

void join_nearest(PulseRanges& gaps) {
  PulseRange least{gaps[0].end, gaps[1].begin};
  for (size_t index = 2; index < gaps.size(); ++index) {
    const PulseRange between{gaps[index - 1].end, gaps[index].begin};
    if (between.end - between.begin < least.end - least.begin) least = between;
  }
  add_range(gaps, least);
}

}  // namespace

PulseRange part_in(const RunPlan& plan, PulseRange pulses) {
  return {std::max(pulses.begin, plan.begin),
          std::min(pulses.end, plan.end.value_or(Pulse::max()))};
}

void list_range(PulseRanges& ranges, PulseRange more, ptrdiff_t most) {
  add_range(ranges, more);
  if (std::ssize(ranges) > most) join_nearest(ranges);
}

void list_holds(RunSummary& run, const Window& window) {
  for (const PulseInfo& info : window.pulses) {
    const PulseRange lasted{info.pulse - info.skipped, info.pulse + 1};
    if ((info.held & PulseInfo::kPaused) != 0) list_range(run.paused, lasted);
    if ((info.held & PulseInfo::kGated) != 0) list_range(run.gated, lasted);
  }
}

void add_sensor_sums(RunSummary& run, const SensorSums& sums) {
  for (const auto& [name, more] : sums) {
    SensorSum& sum = run.sensors[name];
    for (const PulseRange& range : more.unguarded) list_range(sum.unguarded, range);
    sum.unguarded_pulses += more.unguarded_pulses;
    sum.unguarded_charge_uah += more.unguarded_charge_uah;
    if (!more.extremes || (sum.extremes && sum.unit != more.unit)) continue;
    sum.unit = more.unit;
    sum.widen(*more.extremes);
    sum.pulses += more.pulses;
    sum.sum += more.sum;
    sum.marked = sum.marked || more.marked;
  }
}

void list_gap(RunSummary& run, const RunGap& gap) {
  const auto before = gap_ending_at(run.gaps, gap.source, gap.pulses.begin);
  if (before == run.gaps.end()) return begin_gap(run.gaps, gap, kMaxListedGaps);
  before->pulses.end = gap.pulses.end;
}

void list_sensor_gaps(RunSummary& run, const Frame& frame, ptrdiff_t most) {
  for (const auto& [name, ranges] : frame.sensor_gaps) {
    for (const PulseRange& range : ranges) list_range(run.sensor_gaps[name], range, most);
  }
  for (const auto& [name, ranges] : frame.sensor_doubts) {
    for (const PulseRange& range : ranges) list_range(run.sensor_doubts[name], range, most);
  }
}

void list_gaps(RunSummary& run, const Frame& frame, SourceIndex source, ptrdiff_t most) {
  std::vector<RunGap>& gaps = run.gaps;
  const Window& window = frame.window;
  const bool timing = source == kTimingSource;
  for (const PulseInfo& info : window.pulses) {
    if (timing && info.presumed)
      list_range(run.presumed[source], {info.pulse - info.skipped, info.pulse + 1}, most);
  }
  PulseRanges missed;
  if (const auto own = frame.gaps.find(source); own != frame.gaps.end()) {
    missed = own->second.not_live;
    for (const PulseRange& range : own->second.presumed)
      list_range(run.presumed[source], range, most);
    if (own->second.omissions.count > 0) run.omissions[source].add(own->second.omissions);
  } else if (timing && window.pulses.empty() && window.skipped == 0 && window.records_gaps) {
    missed = {{window.begin, window.end}};
  } else if (timing &&
             (window.pulses.empty() ? window.skipped : window.pulses.front().skipped) > 0) {
    const auto brief = gap_ending_at(gaps, source, window.begin);
    if (brief != gaps.end()) gaps.erase(brief);
  }
  for (const PulseRange& range : missed) {
    if (const auto gap = gap_ending_at(gaps, source, range.begin); gap != gaps.end()) {
      gap->pulses.end = range.end;
    } else if (timing || !window.pulses.empty()) {
      begin_gap(gaps, {source, range}, most);
    }
  }
}

}  // namespace halvard
