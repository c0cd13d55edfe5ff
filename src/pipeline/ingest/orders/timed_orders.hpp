#pragma once

// Beside a timing source that lags, an order for the present is saved with its time. It is carried
// out when the data passes that time, just as if it had come at that pulse. No clock places it.

#include "pipeline/ingest/orders/planning.hpp"

namespace halvard::ingest {

/// Enough to start and stop as many runs as can be planned, and to pause each.
inline constexpr size_t kMaxTimedOrders = 4 * kMaxPlanned;

bool is_timed(const Command& command, const StreamState& state);

/// Null unless that command is waiting.
const TimedOrder* find_timed(uint64_t id, const TimingState& state);

/// Saves a checked command that `is_timed`, unless the orders before it would have it refused.
/// The answer's run and histogram are those that it is expected to have.
CommandReply accept_timed(const Instrument& instrument, const std::optional<Settings>& settings,
                          Pulse closed, TimedOrder order, TimingState& state, Record& record);

/// As `plan`, for a start at a stated pulse, which need not wait for the stops before it.
CommandReply start_behind_timed(const Instrument& instrument,
                                const std::optional<Settings>& settings, Pulse closed,
                                Command command, TimingState& state, Record& record);

/// The waiting stop that this one only gives again, because its run is still seen to go on.
const TimedOrder* repeated_stop(const Command& command, const TimingState& state);

/// Finds the pulses of the orders that timing's batch passes. The batch's pulses are `declared`
/// already, and `closed` is the watermark before it.
void place_timed(const Batch& batch, Pulse closed, double pulse_hz, TimingState& state);
/// For when no data will pass their times.
void place_all_timed(Pulse closed, TimingState& state);
/// An operator has given the wait up, so the runs that have been stopped end at `closed`. The
/// other orders go on waiting, and no queued run gets the pulses up to the last stop's time.
void give_up_timed_stops(Pulse closed, TimingState& state);
/// For a new life of timing. One that does not lag ends every wait. Beside one that does, the runs
/// that were waiting for a bridge to name the present wait for the time `utc_ns` instead.
void hand_orders_over(const source::Open& open, Pulse closed, int64_t utc_ns, TimingState& state);

/// Carries out an order that has been taken from the state, once windows have reached its pulse.
CommandReply carry_out_timed(const Instrument& instrument, const std::optional<Settings>& settings,
                             const TimedOrder& order, TimingState& state, Record& record);

}  // namespace halvard::ingest
