#pragma once

#include <cstdint>
#include <span>

namespace halvard {

/// Counts from 1 to a block's worth of offsets, of which neighbours are often equal, into a byte
/// each. None is below `least`, or 2^16 above it. Appends those whose byte carried to `carried`,
/// and returns its new end.
uint32_t* count_runs(std::span<const uint32_t> offsets, uint32_t least, uint8_t* counts_from_least,
                     uint32_t* carried);

}  // namespace halvard
