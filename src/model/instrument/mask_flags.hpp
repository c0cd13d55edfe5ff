#pragma once

#include <optional>
#include <string>
#include <vector>

namespace halvard {

/// Why these ids and ranges, as written, are not taken for a mask. A flag for each pixel, as in a
/// NeXus `pixel_mask`, would pass for the ids 0 and 1.
[[nodiscard]] std::optional<std::string> check_not_flags(const std::vector<std::string>& parts);

}  // namespace halvard
