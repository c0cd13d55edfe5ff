#pragma once

#include <cstdint>
#include <span>

#include "events/blocks.hpp"

namespace halvard {

inline constexpr size_t kMaxRise = 4 * events::kBlockEvents;
/// `count_rising` may rewrite this many bytes beyond its last.
inline constexpr size_t kSpareBytes = 16;

/// Counts from 1 to a block's worth of offsets into a byte each. They never fall, and rise by less
/// than `kMaxRise` in all. Appends those whose byte carried to `carried`, and returns its new end.
uint32_t* count_rising(std::span<const uint32_t> offsets, uint8_t* bytes, uint32_t* carried);

}  // namespace halvard
