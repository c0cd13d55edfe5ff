#pragma once

#include "formats/readings.hpp"

namespace halvard {

/// By how many pulses a sensor's first reading may be stamped before it began, if it replaces one
/// of its name and the reading states no unit.
inline constexpr uint64_t kEarliestStamp = 60;

/// Whether a reading is of the sensor of this generation, among all that have had its name.
inline bool is_of(const Reading& reading, uint64_t generation) {
  return reading.generation.value_or(0) == generation;
}

}  // namespace halvard
