#pragma once

// A source of sensors has the `Liveness` of a detector, but a reading outlasts its pulse. So a
// sign-off leaves no gap, and a gap that holds no pulse still ends the readings before it.

#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// In place of `Liveness::join`.
void join_sensors(StreamState& state, Pulse from);

/// Comes before `Liveness::take` for a batch that signs off. Only closed pulses are recorded as
/// lost, so it may raise the batch's watermark.
void sign_sensors_off(StreamState& state, Batch& batch);

/// Moves an admitted batch's readings of closed pulses to the first open one, and likewise its
/// losses of the pulses that a suspension has closed.
void keep_as_late(StreamState& state, Batch& batch);

}  // namespace halvard::ingest
