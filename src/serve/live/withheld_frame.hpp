#pragma once

#include <map>

#include "base/codec.hpp"
#include "base/pulse_ranges.hpp"

namespace halvard::gateway {

/// A frame's JSON as someone gets it who may not see its run. It keeps what says that the windows
/// go on, and blanks every other key, including any that is added later.
Bytes withhold(const Bytes& frame, bool keeps_sensors);

/// A frame of `run` that tells of no late events from before that run. `late` has them by pulse.
Bytes with_late_events_of(const PulseRange& run, const Bytes& frame,
                          const std::map<Pulse, uint64_t>& late);

}  // namespace halvard::gateway
