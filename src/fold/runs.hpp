#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "fold/locator.hpp"

namespace halvard {

/// A stretch of equal values. It begins where the one before it ends.
struct Run {
  uint16_t end;
  /// Its value, less the least of all.
  uint16_t step;
};
using Runs = std::array<Run, events::kBlockEvents + kEventLanes>;

/// Cuts from 1 to a block's worth of values into runs, and returns how many there are. No value
/// is below `least`, or 2^16 above it.
size_t find_runs(std::span<const uint32_t> values, uint32_t least, Runs& runs);

}  // namespace halvard
