#pragma once

#include <cstdint>
#include <span>

#include "compute/events/blocks.hpp"

namespace halvard {

/// `count_rising` may rewrite this many bytes beyond its last.
inline constexpr size_t kSpareBytes = 32;

/// Counts a block's offsets, which are not all equal, into a byte each by reading their stair.
/// Appends those whose byte carried to `carried`, and returns its new end.
uint32_t* count_rising(std::span<const uint32_t> offsets, const events::PixelStair& stair,
                       uint8_t* bytes, uint32_t* carried);

}  // namespace halvard
