#pragma once

// The timing stream's writer records when each pulse began, so that readings can be placed.
//
// A pulse has two witnesses: its own time, as the clock of the timing program's machine reads it,
// and the moment at which the program gave it. A program that is late looks just like a clock that
// is behind. So the time is believed only where the two agree to within a period, and elsewhere
// the date spans both.

#include "formats/batch.hpp"
#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// Dates the batch's pulses, and the last ID that it closes beyond `closed`.
void date_pulses(DatingState& state, const Batch& batch, Pulse closed, double pulse_hz);

/// Gives a record that has windows its dates: from that of the last pulse before those windows, up
/// to timing's watermark `closed`.
void record_dates(DatingState& state, Pulse closed, Record& record);

/// The state with which the next era begins.
DatingState dating_after(const DatingState& ended);

}  // namespace halvard::ingest
