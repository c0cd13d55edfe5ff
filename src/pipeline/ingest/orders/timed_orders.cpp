#include "pipeline/ingest/orders/timed_orders.hpp"

#include <algorithm>
#include <ranges>

#include "base/find_pulse.hpp"
#include "model/instrument/makeup.hpp"

namespace halvard::ingest {
namespace {

bool is_timed_stop(const TimedOrder& order) {
  return order.command.kind == Command::Kind::kStopRun;
}

/// The state once every waiting order has been carried out, had each come a pulse after the one
/// before. Those pulses count towards no preset.
class Forecast {
 public:
  Forecast(const Instrument& instrument, const std::optional<Settings>& settings, Pulse closed,
           TimingState state)
      : instrument_(instrument),
        closed_(closed),
        state_(std::move(state)),
        timeline_(instrument, state_) {
    if (settings) timeline_.set_settings(*settings);
    state_.declared.clear();
    while (!state_.timed.empty()) {
      pass_a_pulse();
      TimedOrder order = std::move(state_.timed.front());
      state_.timed.erase(state_.timed.begin());
      order.pulse = closed_;
      Record record;
      carry_out_timed(instrument, timeline_.settings(), order, state_, record);
    }
    pass_a_pulse();
  }

  CommandReply plan(Command command) {
    Record record;
    return ingest::plan(instrument_, timeline_.settings(), closed_, std::move(command), state_,
                        record);
  }
  const TimingState& state() const { return state_; }

 private:
  void pass_a_pulse() {
    state_.declared.push_back({.pulse = closed_, .held = PulseInfo::kPaused});
    ++closed_;
    for (Record record; timeline_.advance(0, closed_, {}, record);) record = {};
  }

  const Instrument& instrument_;
  Pulse closed_;
  TimingState state_;
  Timeline timeline_;
};

/// Its record has who stopped it from now on, and its end later.
void mark_as_stopped(RunPlan& run, const std::string& by, Record& record) {
  if (run.end || !run.stopped_by.empty()) return;
  run.stopped_by = by;
  record.runs.push_back(run);
}

bool has_timed_start(RunId run, const TimingState& state) {
  return std::ranges::any_of(state.timed, [run](const TimedOrder& order) {
    return order.command.kind == Command::Kind::kStartRun && order.command.run == run;
  });
}

/// It is nobody's, so it has no id and is not in the history.
TimedOrder hold_back(RunId run, int64_t time_ns, TimingState& state) {
  state.not_before[run] = Pulse::max();
  return {.command = {.run = run}, .time_ns = time_ns};
}

/// The runs that had been ordered before it, and have not ended by its pulse.
std::vector<RunId> runs_found_by(const TimedOrder& order, const TimingState& state) {
  std::vector<RunId> found;
  for (const RunPlan& run : state.runs) {
    if (run.id <= order.last_run && run.end.value_or(Pulse::max()) > order.pulse)
      found.push_back(run.id);
  }
  return found;
}

/// A stop that names its run ends no other. Any other order goes to the run that has taken over.
std::vector<RunId> runs_meant_by(const TimedOrder& order, const TimingState& state) {
  std::vector<RunId> found = runs_found_by(order, state);
  const RunId named = order.command.run;
  if (std::ranges::count(found, named) > 0) return {named};
  if (named != kNoRun && is_timed_stop(order)) return {};
  if (!order.command.stops_all && found.size() > 1) found.resize(1);
  return found;
}

}  // namespace

bool is_timed(const Command& command, const StreamState& state) {
  using enum Command::Kind;
  if (!state.timing || !state.session.pulse_clock_lead_ns || command.at || command.follows_frames)
    return false;
  if (command.kind == kStartRun) return true;
  // Banks and sources change only between runs, and hosts act on the answer.
  if (std::ranges::count(command.edited, kMakeupPart) > 0) return false;
  if (state.timing->runs.empty() && state.timing->timed.empty()) return false;
  return changes_settings(command) || command.kind == kStopRun || command.kind == kPauseRun ||
         command.kind == kResumeRun;
}

const TimedOrder* find_timed(uint64_t id, const TimingState& state) {
  const auto found =
      std::ranges::find(state.timed, id, [](const TimedOrder& order) { return order.command.id; });
  return found == state.timed.end() ? nullptr : &*found;
}

CommandReply accept_timed(const Instrument& instrument, const std::optional<Settings>& settings,
                          Pulse closed, TimedOrder order, TimingState& state, Record& record) {
  Command& command = order.command;
  // There is always room for the stops of the runs that there are.
  if (state.timed.size() >= kMaxTimedOrders && !is_timed_stop(order))
    return refuse("{} orders are waiting for timing already", kMaxTimedOrders);
  const bool starts = command.kind == Command::Kind::kStartRun;
  if (const auto cause = starts ? check_room(state) : std::nullopt) return refuse("{}", *cause);
  Forecast forecast(instrument, settings, closed, state);
  CommandReply reply = forecast.plan(command);
  if (!reply.error.empty()) return reply;

  reply.at = closed;
  reply.awaits_pulse = true;
  if (starts) {
    RunPlan& run = state.runs.emplace_back(forecast.state().runs.back());
    run.queued = true;
    run.begin = kPulseLimit - 1;
    record.runs.push_back(run);
    state.last_run = run.id;
    state.not_before[run.id] = Pulse::max();
    command = {.id = command.id,
               .by = command.by,
               .name = command.name,
               .run = run.id,
               .lasting = command.lasting};
  } else if (is_timed_stop(order)) {
    for (RunPlan& run : state.runs) {
      if (run.id == reply.run || command.stops_all) mark_as_stopped(run, command.by, record);
      if (run.id == reply.run && run.id != state.runs.back().id && command.run == kNoRun)
        reply.may_stop_later_run = !command.stops_all && run.preset != Preset();
    }
  } else if (command.kind == Command::Kind::kSetHistogram) {
    state.last_histogram = command.histogram.id =
        std::max<HistogramId>(forecast.state().last_histogram, state.last_histogram + 1);
  }
  // Whatever was ordered before it has been seen.
  command.if_version.reset();
  order.last_run = state.last_run;
  order.foreseen = reply;
  state.timed.push_back(std::move(order));
  return reply;
}

CommandReply start_behind_timed(const Instrument& instrument,
                                const std::optional<Settings>& settings, Pulse closed,
                                Command command, TimingState& state, Record& record) {
  const Pulse at = command.at.value();
  const bool follows_stops =
      at >= closed && std::ranges::any_of(state.timed, is_timed_stop) && check_start(at, state) &&
      !check_start({}, Forecast(instrument, settings, closed, state).state());
  command.queues = command.queues || follows_stops;
  CommandReply reply = plan(instrument, settings, closed, std::move(command), state, record);
  if (follows_stops && reply.error.empty()) state.not_before[reply.run] = reply.at = at;
  return reply;
}

const TimedOrder* repeated_stop(const Command& command, const TimingState& state) {
  if (command.kind != Command::Kind::kStopRun || state.runs.empty()) return nullptr;
  const auto repeats = [&](const TimedOrder& order) {
    if (!is_timed_stop(order)) return false;
    if (command.run != kNoRun) {
      return order.foreseen.run == command.run ||
             (order.command.stops_all && command.run <= order.last_run);
    }
    if (order.last_run != state.last_run) return false;
    if (order.command.stops_all || command.stops_all)
      return order.command.stops_all || state.runs.size() == 1;
    // That of a run whose own start still waits is the last that its giver can mean.
    return order.foreseen.run == state.runs.front().id || order.foreseen.run == state.last_run;
  };
  const auto found = std::ranges::find_if(state.timed, repeats);
  return found == state.timed.end() ? nullptr : &*found;
}

void place_timed(const Batch& batch, Pulse closed, double pulse_hz, TimingState& state) {
  const Pulse end = std::max(closed, batch.closed);
  Pulse earliest = closed;
  for (TimedOrder& order : state.timed) {
    if (order.pulse) continue;
    PulseInfo later{.pulse = end, .time_ns = batch.closed_ns};
    for (const PulseInfo& info : state.declared) {
      if (info.pulse < earliest) continue;
      if (info.pulse >= end) break;
      if (info.time_ns >= order.time_ns) {
        later = info;
        break;
      }
      earliest = info.pulse + 1;
    }
    if (later.time_ns == 0 || later.time_ns < order.time_ns) return;
    // The IDs before that pulse have no times, so periods are counted back from it.
    const double periods = ns_between(order.time_ns, later.time_ns) * pulse_hz / 1e9;
    const auto undeclared = static_cast<double>(later.pulse - earliest);
    order.pulse = earliest = later.pulse - static_cast<uint64_t>(std::min(periods, undeclared));
  }
}

void place_all_timed(Pulse closed, TimingState& state) {
  for (TimedOrder& order : state.timed) order.pulse = order.pulse.value_or(closed);
}

void give_up_timed_stops(Pulse closed, TimingState& state) {
  const auto last = std::find_if(state.timed.rbegin(), state.timed.rend(), is_timed_stop);
  if (last == state.timed.rend()) return;
  const int64_t time_ns = last->time_ns;
  const RunId last_run = last->last_run;
  auto next = last.base();
  for (TimedOrder& order : std::ranges::subrange(state.timed.begin(), next))
    order.pulse = order.pulse.value_or(closed);
  for (const RunPlan& run : state.runs) {
    if (run.queued && run.stopped_by.empty() && run.id <= last_run)
      next = state.timed.insert(next, hold_back(run.id, time_ns, state)) + 1;
  }
}

void hand_orders_over(const source::Open& open, Pulse closed, int64_t utc_ns, TimingState& state) {
  if (!open.pulse_clock_lead_ns) {
    // Their runs stay queued until such a bridge has named the present.
    std::erase_if(state.timed, [&](const TimedOrder& order) {
      return open.declares_late && order.command.kind == Command::Kind::kStartRun;
    });
    place_all_timed(closed, state);
    if (open.declares_late) return;
    state.present = {};
    state.not_before.clear();
    state.stops.clear();
    return;
  }
  const int64_t time_ns = time_after(utc_ns, *open.pulse_clock_lead_ns);
  for (const auto& [run, first] : state.not_before) {
    if (first == Pulse::max() && !has_timed_start(run, state))
      state.timed.push_back(hold_back(run, time_ns, state));
  }
}

CommandReply carry_out_timed(const Instrument& instrument, const std::optional<Settings>& settings,
                             const TimedOrder& order, TimingState& state, Record& record) {
  const Pulse at = order.pulse.value();
  Command command = order.command;
  if (changes_settings(command)) {
    const HistogramId last = state.last_histogram;
    if (command.kind == Command::Kind::kSetHistogram)
      state.last_histogram = command.histogram.id - 1;
    CommandReply reply = plan(instrument, settings, at, std::move(command), state, record);
    state.last_histogram = last;
    return reply;
  }
  CommandReply reply{.at = at, .run = order.foreseen.run, .queued = order.foreseen.queued};
  if (command.kind == Command::Kind::kStartRun) {
    const auto run = std::ranges::find(state.runs, command.run, &RunPlan::id);
    if (run == state.runs.end() || !run->queued || has_timed_start(run->id, state)) return reply;
    state.not_before[run->id] = at;
    if (!reply.queued)
      reply.at = std::min(earliest_begin(instrument.pulse_hz, *run, at, state), kPulseLimit - 1);
    return reply;
  }
  // One whose run has reached its preset meanwhile has nothing left to do, which is no failure.
  const std::vector<RunId> meant = runs_meant_by(order, state);
  command.stops_all = false;
  for (const RunId run : meant) {
    command.run = run;
    plan_run(instrument, at, command, state, record);
  }
  if (!meant.empty()) reply.run = meant.front();
  return reply;
}

}  // namespace halvard::ingest
