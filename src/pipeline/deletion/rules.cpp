#include "pipeline/deletion/rules.hpp"

#include <ranges>

#include "storage/archive/stream_files.hpp"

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

// A restore undoes each order whose landmark it has undone, but brings no events back. So after one
// into the middle of the run, the order for the run's first pulse still says that they were
// deleted. And only the order with the latest landmark takes late events, since their offsets
// recur.
std::vector<archive::Deletion> orders_for_run(const RunPlan& plan, const Stretches& stretches,
                                              const std::optional<archive::LateBound>& late) {
  std::vector<archive::Deletion> orders;
  const auto sparing = late ? std::optional(archive::LateBound{late->from}) : std::nullopt;
  for (const auto& [source, pulses] : stretches) {
    const archive::Deletion whole{
        .run = plan.id, .begin = pulses.begin, .end = pulses.end, .only = source, .late = sparing};
    orders.push_back(whole);
    if (pulses.begin <= plan.begin && plan.begin + 1 < pulses.end) {
      orders.push_back(whole);
      orders.back().begin = plan.begin;
      orders.back().end = plan.begin + 1;
    }
    if (late != sparing) orders.emplace_back(whole).late = late;
  }
  return orders;
}

Pulse landmark_pulse(const archive::Deletion& order, Pulse now) {
  const bool names_offsets = order.takes_bins() || (order.late && !order.late->reach.empty());
  return names_offsets ? std::max(now, order.end) : order.end;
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

bool still_stands(const archive::Standing& order, const FrameState& state) {
  if (state.published < order.past) return true;
  if (order.run == kNoRun) return a_run_lacks_events_of(state, {{}, order.past});
  return !is_audited(state, order.run) &&
         state.runs.at(order.run).plan.end.value_or(Pulse::max()) > state.complete_before();
}

std::vector<archive::Deletion> orders_due(const Instrument& instrument, const FrameState& state,
                                          const archive::Deletion& order) {
  const archive::Standing& standing = order.standing.value();
  if (state.published < standing.past || !still_stands(standing, state)) return {};
  archive::Deletion part{.run = standing.run,
                         .by = order.by,
                         .landmark = order.landmark,
                         .given_at = state.published,
                         .writer_from = order.writer_from};
  uint64_t margin = 0;
  if (standing.run != kNoRun) {
    if (backfill_of(state, standing.run) && !standing.abandons_backfills) return {};
    // A restart replays the last pulses, and only a person deletes a run's late events.
    margin = archive::replayed_pulses(instrument);
    part.late = {.from = state.runs.at(standing.run).plan.begin};
  }
  std::vector<archive::Deletion> orders;
  for (const PulseRange& range : standing.pulses) {
    for (const auto& [source, pulses] : counted_within(instrument, state, range, margin)) {
      part.only = source;
      part.begin = pulses.begin;
      part.end = pulses.end;
      orders.push_back(part);
    }
  }
  return orders;
}

bool has_ended(const FrameState& state, const RunPlan& plan) {
  return plan.end && (is_audited(state, plan.id) || *plan.end <= state.published);
}

std::optional<Pulse> awaited_end(const FrameState& state, RunId run) {
  if (is_audited(state, run)) return std::nullopt;
  const RunPlan& plan = state.runs.at(run).plan;
  return has_ended(state, plan) && plan.end > state.complete_before() ? plan.end : std::nullopt;
}

std::vector<std::string> sources_short_of(const Instrument& instrument, const FrameState& state,
                                          Pulse end) {
  std::vector<std::string> names;
  const size_t sources = std::min(state.frontier.size(), instrument.sources.size());
  for (SourceIndex source = 0; source < sources; ++source) {
    if (instrument.sources[source].has_events() &&
        std::ranges::any_of(state.frontier[source], [end](Pulse next) { return next < end; })) {
      names.push_back(instrument.sources[source].name);
    }
  }
  return names;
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
