#include "pipeline/root/write_off.hpp"

#include <ranges>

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
                        .settings_version = frame_state.settings.version};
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

}  // namespace halvard::root
