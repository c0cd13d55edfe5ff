#pragma once

#include <map>

#include "formats/frame_commit.hpp"

namespace halvard {

/// The late events that one source saved during one window.
struct LateEvents {
  /// The commit that told of them.
  Offset at;
  SourceIndex source = 0;
  PulseRange window;
  std::map<Pulse, uint64_t> by_pulse;

  /// Tallies those of the run's pulses, and returns whether that changed it. A source's windows
  /// must come in order, and one that comes again is not tallied again.
  bool add_to(RunSummary& run) const;
  MSGPACK_DEFINE(at, source, window, by_pulse)
};

}  // namespace halvard
