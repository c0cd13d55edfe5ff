#pragma once

// Sets of pixel ids, as ranges.

#include <vector>

#include "model/instrument/settings.hpp"

namespace halvard::nexus {

/// The ids, in their order, as few ranges as they make.
std::vector<PixelRange> ranges_of(const std::vector<uint32_t>& ids);
/// The ids of `ranges` that are not in `others`, as sorted ranges that do not touch.
std::vector<PixelRange> without(std::vector<PixelRange> ranges, std::vector<PixelRange> others);
/// `sorted` has no overlaps.
bool contains(const std::vector<PixelRange>& sorted, uint32_t id);

}  // namespace halvard::nexus
