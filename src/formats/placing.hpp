#pragma once

// What the log holds so that readings can be given their pulses after they are saved.

#include <cstdint>
#include <optional>
#include <vector>

#include "formats/moment.hpp"
#include "formats/readings.hpp"

namespace halvard {

/// When a pulse began, by the steady clock of the timing program's machine. An ID that a watermark
/// skipped can have one too.
struct PulseDate {
  /// Without its era.
  Pulse pulse;
  /// By the timing system's own clock, or 0.
  int64_t time_ns = 0;
  ClockName clock = 0;
  int64_t earliest_ns = 0;
  /// By how much later it may have been.
  int64_t spread_ns = 0;
  /// If false, `earliest_ns` is only a guess, and it may have begun any time before.
  bool is_bounded = false;
  MSGPACK_DEFINE(pulse, time_ns, clock, earliest_ns, spread_ns, is_bounded)
};

/// The parts of a `Batch` from sensors that take effect in a later record.
struct WaitingBatch {
  std::optional<Moment> taken;
  /// Their pulses have no era.
  std::vector<Reading> readings;
  Pulse closed;
  bool interrupted = false;
  /// Where the ingest knew timing to stand when the batch came.
  Pulse timing_at;
  MSGPACK_DEFINE(taken, readings, closed, interrupted, timing_at)

  bool lacks_pulse(const Reading& reading) const { return taken && reading.pulse == Pulse{}; }
};

}  // namespace halvard
