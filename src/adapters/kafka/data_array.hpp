#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"

namespace halvard::kafka {

/// A gateway's picture of a whole histogram as da00 messages: one for each bank of an image, and
/// otherwise one. `time_ns` is that of its first pulse. Throws `Error` if it is not such a picture.
std::vector<Bytes> to_data_arrays(const std::string& instrument, std::string_view picture,
                                  int64_t time_ns);

}  // namespace halvard::kafka
