#pragma once

#include "base/pulse_ranges.hpp"
#include "serve/offline/history.hpp"
#include "storage/store/store.hpp"

namespace halvard::offline {

struct LostPulses {
  /// Those that the entries may have told about. The end is `Pulse::max()` if nothing shows it.
  PulseRange told;
  /// The watermark before them. No later window can be closed without them.
  Pulse closed;
};

/// For entries of a source's stream, of one of its stripes or of the frame stream.
LostPulses lost_pulses(History& history, const std::string& stream, store::OffsetRange hole);

}  // namespace halvard::offline
