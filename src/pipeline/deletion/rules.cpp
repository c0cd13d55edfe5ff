#include "pipeline/deletion/rules.hpp"

#include <ranges>

namespace halvard::deletion {

Stretches counted_within(const Instrument& instrument, const FrameState& state, PulseRange pulses,
                         uint64_t margin) {
  Stretches spare;
  const auto add = [&](const std::string& source, Pulse counted) {
    const Pulse end = std::min(pulses.end, counted - std::min(counted.value, margin));
    if (pulses.begin < end) spare[source] = {pulses.begin, end};
  };
  add("", state.complete_before());
  if (spare.contains("") && spare[""] == pulses) return spare;
  const size_t sources = std::min(state.frontier.size(), instrument.sources.size());
  for (SourceIndex source = 0; source < sources; ++source) {
    if (!instrument.sources[source].has_events() || state.frontier[source].empty()) continue;
    const Pulse counted = std::ranges::min(state.frontier[source]);
    if (counted > state.complete_before() + instrument.barrier_pulses) {
      add(instrument.stream_of(source), counted);
    }
  }
  return spare;
}

// A restore into the middle of the run undoes the first order, but does not bring the earlier
// events back. The second, for the run's first pulse, then still says that they were deleted.
std::vector<archive::Deletion> orders_for_run(const RunPlan& plan, const Stretches& stretches,
                                              const std::optional<archive::LateBound>& late) {
  std::vector<archive::Deletion> orders;
  const auto add = [&](const std::string& source, PulseRange pulses) {
    orders.push_back(
        {.run = plan.id, .begin = pulses.begin, .end = pulses.end, .only = source, .late = late});
  };
  for (const auto& [source, pulses] : stretches) {
    add(source, pulses);
    if (pulses.begin <= plan.begin && plan.begin + 1 < pulses.end)
      add(source, {plan.begin, plan.begin + 1});
  }
  return orders;
}

std::vector<archive::Deletion> orders_between_runs(const std::vector<RunPlan>& plans,
                                                   const Stretches& stretches) {
  std::vector<archive::Deletion> orders;
  const auto add = [&](const std::string& source, Pulse begin, Pulse end) {
    if (begin < end) orders.push_back({.begin = begin, .end = end, .only = source});
  };
  for (const auto& [source, pulses] : stretches) {
    Pulse begin = pulses.begin;
    for (const RunPlan& plan : plans) {
      add(source, begin, std::min(plan.begin, pulses.end));
      begin = std::max(begin, plan.end.value_or(Pulse::max()));
    }
    add(source, begin, pulses.end);
  }
  return orders;
}

bool has_ended(const FrameState& state, const RunPlan& plan) {
  return plan.end && (is_audited(state, plan.id) || *plan.end <= state.published);
}

bool a_run_lacks_events_of(const FrameState& state, PulseRange past) {
  return std::ranges::any_of(state.runs | std::views::values, [&](const RunSummary& run) {
    const Pulse end = run.plan.end.value_or(Pulse::max());
    return !run.plan.cancelled && end <= past.end && end > state.complete_before();
  });
}

std::optional<Backfill> backfill_of(const FrameState& state, RunId run) {
  const auto found = std::ranges::find(state.backfills, run, &Backfill::run);
  return found == state.backfills.end() ? std::nullopt : std::optional(*found);
}

Stage stage_of(const FrameState& state, RunId run, Pulse end) {
  // Later runs may go on being started and stopped, however stuck this one is.
  const auto is_ahead = [run](RunId other) { return other <= run; };
  return {std::min(state.complete_before(), end),
          std::ranges::count_if(state.backfills, is_ahead, &Backfill::run),
          std::ranges::count_if(state.runs | std::views::keys, is_ahead)};
}

}  // namespace halvard::deletion
