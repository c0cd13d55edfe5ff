#include "pipeline/root/write_off.hpp"

#include <ranges>
#include "model/instrument/makeup.hpp"

namespace halvard::root {
namespace {

/// A run whose stop is lost ended with the lost pulses at the latest.
std::vector<RunPlan> plans_after(const FrameState& frame_state, const WriteOff& order) {
  const Pulse end = std::max(order.pulses.end, frame_state.published);
  const auto goes_on = [end](const RunPlan& plan) { return plan.end.value_or(Pulse::max()) > end; };
  std::map<RunId, RunPlan> plans;
  for (const auto& [id, run] : frame_state.runs) {
    if (run.totals_at || !goes_on(run.plan)) continue;
    plans[id] = run.plan;
    plans[id].end = std::max(end, run.plan.begin);
  }
  for (RunPlan plan : order.runs) {
    if (!goes_on(plan)) {
      if (frame_state.runs.contains(plan.id)) continue;
      plan.begin = frame_state.published;
      plan.end = end;
    }
    plans[plan.id] = plan;
  }
  const auto all = plans | std::views::values;
  return {all.begin(), all.end()};
}

}  // namespace

Commit compose_without_timing(const Instrument& instrument, const FrameState& frame_state,
                              const WriteOff& order) {
  Commit commit;
  if (frame_state.published < order.pulses.end) {
    const Window window{.begin = frame_state.published,
                        .end = order.pulses.end,
                        .settings_version = frame_state.settings.version,
                        .makeup = makeup_of(frame_state.settings.revision.parts)};
    std::vector<Progress> progress(instrument.sources.size(), {.frontier = {window.begin}});
    progress[kTimingSource] = {};
    commit = compose(instrument, frame_state, window, {}, progress);
    mark_lost(instrument, *commit.frame, kTimingSource);
    commit.hidden = false;
  }
  commit.runs = plans_after(frame_state, order);
  commit.window_at = order.resume_at;
  commit.timing_next = order.resume_at + 1;
  commit.write_off = order;
  return commit;
}

Commit compose_without_frames(const Instrument& instrument, const FrameState& frame_state,
                              SourceIndex source, PulseRange pulses) {
  Pulse over_before = pulses.end;
  for (SourceIndex other = kTimingSource + 1; other < instrument.sources.size(); ++other) {
    if (other != source) over_before = std::min(over_before, frame_state.counted_before(other));
  }
  return {.passed = PassedWindows{source, pulses, over_before}};
}

std::vector<WriteOff> orders_for_lost_frames(const Instrument& instrument,
                                             const FrameState& frame_state, store::OffsetRange lost,
                                             Pulse reach, const std::string& by) {
  std::vector<WriteOff> orders;
  for (SourceIndex source = kTimingSource + 1; source < instrument.sources.size(); ++source) {
    PulseRanges harmed;
    for (const auto& [begin, stretch] : frame_state.open.shelf().stretches) {
      if (stretch.last < lost.begin || stretch.first >= lost.end) continue;
      add_range(harmed, {std::max(begin, frame_state.counted_before(source)),
                         std::min(stretch.outline.window.end, reach)});
    }
    for (const PulseRange& pulses : harmed) orders.push_back({source, pulses, by});
  }
  return orders;
}

}  // namespace halvard::root
