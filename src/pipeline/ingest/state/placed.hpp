#pragma once

#include <optional>
#include <vector>

#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// What one step of placing adds to a stream of sensors.
struct Placed {
  /// With their pulses and marks.
  std::vector<Reading> readings;
  /// The watermark after them.
  Pulse closed;
  /// The source was away before these readings, and for these pulses, of which there may be none.
  std::optional<PulseRange> unwatched;
  /// The entry's own batch, if that has to wait.
  std::optional<WaitingBatch> saved;
  /// What that batch has, waiting or not.
  bool saves_readings = false;
  bool saves_interruption = false;
  /// As in the state after this entry.
  WaitingEntries waiting;
  /// Entries that held waiting readings were deleted or written off.
  bool has_loss = false;
  /// What the readings that still wait leave of the pulses that it closes.
  SensorRivals rivals;
};

}  // namespace halvard::ingest
