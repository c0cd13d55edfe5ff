#pragma once

// The orders that start, hold and stop runs.

#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {

/// The plans of runs that have not ended travel in every entry.
inline constexpr size_t kMaxPlannedRunBytes = size_t{96} << 10;

template <class... Args>
CommandReply refuse(fmt::format_string<Args...> text, Args&&... args) {
  return {.error = fmt::format(text, std::forward<Args>(args)...)};
}

/// Where an order that states no pulse takes effect.
inline Pulse next_possible(Pulse closed, const TimingState& state) {
  return std::max(closed, state.present);
}

/// Why no further run can be planned, if none can.
[[nodiscard]] std::optional<std::string> check_room(const TimingState& state);
/// Why the runs so far leave no room for one that starts at `at`, if they do not.
[[nodiscard]] std::optional<std::string> check_start(std::optional<Pulse> at,
                                                     const TimingState& state);

/// Stops or cancels each run as `stop` would one. Returns the first, if there is any.
RunId stop_all_runs(double pulse_hz, Pulse closed, Command stop, TimingState& state,
                    Record& record);

/// As `plan`, for a command that is about runs.
CommandReply plan_run(const Instrument& instrument, Pulse closed, const Command& command,
                      TimingState& state, Record& record);

/// A run leaves the queue only when timing has declared the pulses before it, so its turn may have
/// come already. It cannot have come before this, whatever those pulses are.
Pulse earliest_begin(double pulse_hz, const RunPlan& run, Pulse closed, const TimingState& state);

}  // namespace halvard::ingest
