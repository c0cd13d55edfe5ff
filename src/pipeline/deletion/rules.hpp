#pragma once

// Which raw events may be deleted, and the orders that do it. Nothing here asks, waits or does I/O.

#include "model/instrument/instrument.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::deletion {

/// By a source's stream, with the empty name for all sources.
using Stretches = std::map<std::string, PulseRange>;

/// The events that are counted, less the last `margin` pulses. A source that is far ahead of the
/// slowest has a stretch of its own, since it may have taken the room that the slowest needs.
Stretches counted_within(const Instrument& instrument, const FrameState& state, PulseRange pulses,
                         uint64_t margin = 0);

// The caller gives each of these orders its `by` and its landmark.
std::vector<archive::Deletion> orders_for_run(const RunPlan& plan, const Stretches& stretches,
                                              const std::optional<archive::LateBound>& late);
/// `plans` has every run that begins before the stretches end, oldest first.
std::vector<archive::Deletion> orders_between_runs(const std::vector<RunPlan>& plans,
                                                   const Stretches& stretches);

/// Whether a run that it was given for still lacks events, as far as `state` has come.
bool still_stands(const archive::Standing& order, const FrameState& state);
/// What the standing `order` lets go by now. They have its `by` and its landmark.
std::vector<archive::Deletion> orders_due(const Instrument& instrument, const FrameState& state,
                                          const archive::Deletion& order);

/// The order's landmark is the entry by which the pulses before this had passed. Offsets recur
/// after a restore, so an order that names any needs the latest there is, which is that of `now`.
Pulse landmark_pulse(const archive::Deletion& order, Pulse now);

/// Whether no backfill or audit needs the run's events any more.
inline bool is_audited(const FrameState& state, RunId run) {
  return !state.runs.contains(run);
}
/// Whether timing has passed the run's end.
bool has_ended(const FrameState& state, const RunPlan& plan);
/// The end of a run that timing has passed, while some source has not.
std::optional<Pulse> awaited_end(const FrameState& state, RunId run);
/// The names of the detectors and monitors that have not been counted up to `end`.
std::vector<std::string> sources_short_of(const Instrument& instrument, const FrameState& state,
                                          Pulse end);
/// Whether a run that ended within `past` still waits for a source.
bool a_run_lacks_events_of(const FrameState& state, PulseRange past);
/// The next that needs the run's events.
std::optional<Backfill> backfill_of(const FrameState& state, RunId run);

/// It changes for as long as a run that has ended gets nearer to its audit.
using Stage = std::tuple<Pulse, ptrdiff_t, ptrdiff_t>;
Stage stage_of(const FrameState& state, RunId run, Pulse end);

}  // namespace halvard::deletion
