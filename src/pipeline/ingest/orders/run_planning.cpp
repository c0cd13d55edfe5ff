#include "pipeline/ingest/orders/run_planning.hpp"

#include <algorithm>
#include <ranges>

namespace halvard::ingest {
namespace {

/// Whether a run that has no end yet may be given one by the next run's start: it is only planned,
/// or its time is due to be up by then.
bool gives_way_at(Pulse at, const Instrument& instrument, Pulse closed, const TimingState& state) {
  const RunPlan& last = state.runs.back();
  if (last.end || last.queued || at <= last.begin) return false;
  if (last.begin > closed) return true;
  const uint64_t pulses = state.run_pulses + (at - closed);
  return last.preset.seconds > 0 &&
         static_cast<double>(pulses) / instrument.pulse_hz >= last.preset.seconds;
}

/// Where the run begins if those before it have ended at `free`.
Pulse begin_after(Pulse free, const RunPlan& run, const TimingState& state) {
  if (!run.queued) return run.begin;
  return state.not_before.contains(run.id) ? std::max(free, state.not_before.at(run.id)) : free;
}

/// Of the runs before this one. It is `Pulse::max()` if one has no end yet.
Pulse latest_end_before(RunId run, Pulse closed, const TimingState& state) {
  Pulse end = closed;
  for (const RunPlan& earlier : state.runs) {
    if (earlier.id < run) end = std::max(end, earlier.end.value_or(Pulse::max()));
  }
  return end;
}

/// Whatever pulses timing declares, a run that begins no earlier than `begin` goes on until then.
Pulse earliest_end(double pulse_hz, const RunPlan& run, Pulse begin, Pulse closed,
                   const TimingState& state) {
  Pulse end = run.end.value_or(Pulse::max());
  if (begin >= kPulseLimit) return end;
  for (const PlannedStop& stop : state.stops) {
    if (stop.at > begin && run.id <= stop.last_run) end = std::min(end, stop.at);
  }
  const Pulse after_one = std::max(begin, closed) + 1;
  if (run.preset.charge_uah > 0) return std::min(end, after_one);
  if (run.preset.seconds <= 0) return end;
  // IDs that timing has skipped since its last pulse may yet count as time.
  const Pulse from = std::max(begin, state.last_pulse ? *state.last_pulse + 1 : closed);
  const uint64_t counted = run.id == state.runs.front().id ? state.run_pulses : 0;
  const double left = (run.preset.seconds * pulse_hz) - static_cast<double>(counted);
  const auto pulses =
      static_cast<uint64_t>(std::clamp(left, 0.0, static_cast<double>(kPulseLimit.value)));
  return std::min(end, std::max(after_one, from + pulses));
}

CommandReply start_run(const Instrument& instrument, Pulse closed, const Command& command,
                       TimingState& state, Record& record) {
  if (auto cause = check_room(state)) return {.error = std::move(*cause)};
  const bool follows = !state.runs.empty();
  if (follows && command.at && gives_way_at(*command.at, instrument, closed, state)) {
    state.runs.back().end = command.at;
    state.runs.back().stopped_by = command.by;
    record.runs.push_back(state.runs.back());
  }
  const Pulse next = next_possible(closed, state);
  const bool queued = (follows && command.queues) || command.lacks_present;
  Pulse begin = queued ? kPulseLimit - 1 : command.at.value_or(next);
  if (follows && !command.queues) {
    if (auto cause = check_start(command.at, state)) return {.error = std::move(*cause)};
    begin = std::max(begin, latest_end_before(state.last_run + 1, closed, state));
  }
  state.runs.push_back({.id = ++state.last_run,
                        .title = command.name,
                        .begin = begin,
                        .preset = command.preset,
                        .started_by = command.by,
                        .waits_for_pulse = !command.at,
                        .fields = command.fields,
                        .gates = command.gates,
                        .held = command.gates.empty() ? uint8_t{0} : PulseInfo::kGated,
                        .queued = queued});
  record.runs.push_back(state.runs.back());
  if (queued && next > closed) state.not_before[state.last_run] = next;
  if (command.lacks_present) state.not_before[state.last_run] = Pulse::max();
  return {.at = queued ? next : begin, .run = state.last_run, .queued = queued};
}

/// The run that the command names, or else the first that goes on until `end`.
auto run_meant_by(const Command& command, Pulse end, TimingState& state) {
  return std::ranges::find_if(state.runs, [&](const RunPlan& plan) {
    return command.run == kNoRun ? plan.end.value_or(end) >= end : plan.id == command.run;
  });
}

CommandReply refuse_as_absent(const Command& command, const TimingState& state) {
  if (command.run > state.last_run) return refuse("there is no run {}", command.run);
  if (command.run != kNoRun) return refuse("run {} has already stopped", command.run);
  return command.at ? refuse("no run is going on at pulse {}", *command.at)
                    : refuse("no run is going on");
}

CommandReply refuse_as_not_begun(const RunPlan& run) {
  if (run.queued) return refuse("run {} is queued, so its pulses are not known yet", run.id);
  return refuse("run {} does not begin until pulse {}", run.id, run.begin);
}

/// Timing that has signed off may never declare the pulses that it had heard of.
Pulse pulse_of_stop(Pulse closed, const Command& command, const TimingState& state) {
  if (command.at) return *command.at;
  return command.lacks_present && state.idle ? closed : next_possible(closed, state);
}

/// Whether it has pulses, and timing has yet to declare its last.
bool is_under_way(const RunPlan& run, Pulse closed) {
  return run.begin < closed && run.end.value_or(kPulseLimit) > closed;
}

/// One that ends at the present has been stopped, though its pulses may not all be declared. But
/// while timing is away it still keeps the runs that have not begun from their turn. If none of its
/// pulses is declared, that holds only for the runs that were ordered before it was stopped.
auto run_to_stop(Pulse closed, const Command& command, TimingState& state) {
  const Pulse next = next_possible(closed, state);
  const auto run = run_meant_by(command, command.at.value_or(next + 1), state);
  if (run == state.runs.end())
    return run_meant_by(command, pulse_of_stop(closed, command, state), state);
  if (command.run != kNoRun || !command.lacks_present || run->begin <= next) return run;
  return std::find_if(state.runs.begin(), run, [&](const RunPlan& plan) {
    return is_under_way(plan, closed) || (plan.end > closed && run->id <= state.last_run_at_stop);
  });
}

void end_run(std::vector<RunPlan>::iterator run, Pulse at, Pulse next, TimingState& state,
             Record& record) {
  // The root finishes an empty run at once, so its plan must not change again.
  const bool empty = at <= run->begin;
  if (empty && run->begin > next) return cancel_run(run->id, at, state, record);
  run->begin = std::min(run->begin, at);
  run->end = at;
  record.runs.push_back(*run);
  if (!empty) return;
  state.last_ended = std::max(state.last_ended, {run->id});
  state.runs.erase(run);
}

/// What depends on pulses that timing has yet to declare is left to the timeline.
CommandReply stop_run(double pulse_hz, Pulse closed, const Command& command, TimingState& state,
                      Record& record) {
  const Pulse next = next_possible(closed, state);
  const Pulse at = pulse_of_stop(closed, command, state);
  const auto run = run_to_stop(closed, command, state);
  if (run == state.runs.end()) return refuse_as_absent(command, state);
  if (run->end && *run->end < at) return refuse("run {} stops at pulse {}", run->id, *run->end);
  const Pulse begun_from = earliest_begin(pulse_hz, *run, closed, state);
  const Pulse begun_by = begin_after(latest_end_before(run->id, closed, state), *run, state);
  const Pulse passed = std::min(at, next);
  if (command.at && run->queued && !state.timed.empty() && state.not_before.contains(run->id)) {
    run->end = at;
    run->stopped_by = command.by;
    return {.at = at, .run = run->id};
  }
  if (command.at && at < run->begin && begun_by >= passed) return refuse_as_not_begun(*run);

  CommandReply reply{.at = at, .run = run->id};
  const bool is_planned = std::ranges::count(state.stops, at, &PlannedStop::at) > 0;
  const bool knows_present = !command.lacks_present || (is_planned && run->end == at);
  reply.may_stop_later_run = command.run == kNoRun && !command.at && knows_present &&
                             run->id != state.runs.back().id &&
                             earliest_end(pulse_hz, *run, begun_from, closed, state) < at;
  if (reply.may_stop_later_run && !is_planned) {
    state.stops.insert(std::ranges::upper_bound(state.stops, at, {}, &PlannedStop::at),
                       {at, command.by, state.last_run});
    std::erase_if(state.pauses, [&](const PlannedPause& pause) {
      return pause.run == run->id && pause.at == at;
    });
  }

  const bool may_have_pulses = run->queued && begun_from < passed;
  if (!knows_present && (!run->queued || begun_from <= next)) {
    keep_queue_behind(run->id, run->end.value_or(Pulse::max()), state);
  } else if (run->queued && !may_have_pulses && next > closed) {
    keep_queue_behind(run->id, passed, state);
  }
  if (command.follows_frames) pass_pauses_on(*run, state);
  run->stopped_by = command.by;
  state.last_run_at_stop = state.last_run;
  if (may_have_pulses && begun_from != begun_by) {
    run->end = at;
    return reply;
  }
  if (may_have_pulses) {
    run->begin = begun_by;
    run->queued = false;
  }
  end_run(run, at, next, state, record);
  return reply;
}

/// To hold a run that is held, or to release one that is not, is no mistake.
CommandReply hold_run(Pulse closed, const Command& command, TimingState& state, Record& record) {
  using enum Command::Kind;
  const bool is_gates = command.kind == kShutGate || command.kind == kOpenGate;
  const Pulse at = command.at.value_or(is_gates ? closed : next_possible(closed, state));
  const auto run = run_meant_by(command, at + 1, state);
  if (run == state.runs.end()) return refuse_as_absent(command, state);
  if (run->end && *run->end <= at) return refuse("run {} stops at pulse {}", run->id, *run->end);
  if (is_gates) {
    if (run->gates.empty()) return refuse("run {} has no gate", run->id);
    set_hold(*run, PulseInfo::kGated, command.kind == kShutGate, record);
    return {.at = closed, .run = run->id};
  }
  if (command.kind == kResumeRun && command.lacks_present) {
    return refuse(
        "the bridge is away or behind, so the present pulse is not known; resume run {} once it "
        "has caught up",
        run->id);
  }
  if (at > closed && state.pauses.size() >= kMaxPlanned)
    return refuse("at most {} pauses and resumptions can be planned ahead", kMaxPlanned);
  state.pauses.insert(std::ranges::upper_bound(state.pauses, at, {}, &PlannedPause::at),
                      {run->id, at, command.kind == kPauseRun, !command.at});
  return {.at = at, .run = run->id};
}

}  // namespace

Pulse earliest_begin(double pulse_hz, const RunPlan& run, Pulse closed, const TimingState& state) {
  Pulse free = closed;
  for (const RunPlan& earlier : state.runs) {
    if (earlier.id >= run.id) break;
    free = std::max(
        free, earliest_end(pulse_hz, earlier, begin_after(free, earlier, state), closed, state));
  }
  return begin_after(free, run, state);
}

std::optional<std::string> check_room(const TimingState& state) {
  if (state.runs.size() >= kMaxPlanned)
    return fmt::format("{} runs are planned already", kMaxPlanned);
  if (encode(state.runs).size() <= kMaxPlannedRunBytes) return std::nullopt;
  return fmt::format("the planned runs have over {} bytes of titles and fields already",
                     kMaxPlannedRunBytes);
}

std::optional<std::string> check_start(std::optional<Pulse> at, const TimingState& state) {
  for (const RunPlan& run : state.runs | std::views::reverse) {
    if (!run.end) return fmt::format("run {} has not been stopped", run.id);
    if (at && *at < *run.end) return fmt::format("run {} goes on until pulse {}", run.id, *run.end);
  }
  return check_room(state);
}

RunId stop_all_runs(double pulse_hz, Pulse closed, Command stop, TimingState& state,
                    Record& record) {
  RunId first = kNoRun;
  for (const RunPlan& run : std::vector(state.runs)) {
    const Pulse end = is_under_way(run, closed) ? pulse_of_stop(closed, stop, state)
                                                : next_possible(closed, state);
    if (run.end && *run.end <= end) continue;
    stop.run = run.id;
    stop_run(pulse_hz, closed, stop, state, record);
    if (first == kNoRun) first = run.id;
  }
  return first;
}

CommandReply plan_run(const Instrument& instrument, Pulse closed, const Command& command,
                      TimingState& state, Record& record) {
  if (command.kind == Command::Kind::kStartRun)
    return start_run(instrument, closed, command, state, record);
  if (command.kind != Command::Kind::kStopRun) return hold_run(closed, command, state, record);
  if (!command.stops_all) return stop_run(instrument.pulse_hz, closed, command, state, record);
  const RunId first = stop_all_runs(instrument.pulse_hz, closed, command, state, record);
  return first == kNoRun ? refuse_as_absent(command, state)
                         : CommandReply{.at = pulse_of_stop(closed, command, state), .run = first};
}

}  // namespace halvard::ingest
