#pragma once

#include <map>
#include <string>

#include "base/pulse_ranges.hpp"

namespace halvard {

/// What a run knows of the readings of one sensor that came after their windows were closed. They
/// may be any number, so their values stay in the frames that told of them.
struct LateDoubt {
  /// The run's pulses that they are rivals in, joined as its gaps are.
  PulseRanges pulses;
  /// Stretches of the frame stream that have all those frames, as a first entry and an end.
  std::map<Offset, Offset> told_in;
  bool operator==(const LateDoubt&) const = default;
  MSGPACK_DEFINE(pulses, told_in)
};

/// By sensor.
using LateDoubts = std::map<std::string, LateDoubt>;

}  // namespace halvard
