#pragma once

#include <string>
#include <string_view>

#include "base/bytes.hpp"

namespace halvard::shell {

std::string to_base64(std::string_view bytes);
/// Empty if `text` is not base64 with its padding.
Bytes from_base64(const std::string& text);

}  // namespace halvard::shell
