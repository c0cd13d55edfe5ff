#pragma once

// An old frame's bins may expire in the archive. Its body is then this mark, which no `CommitBody`
// decodes from. So a reader that does not know of it fails, and never takes the frame for empty.

#include <string_view>

namespace halvard {

/// MessagePack never uses the first byte.
inline constexpr std::string_view kExpiredBins = "\xc1gone";

}  // namespace halvard
