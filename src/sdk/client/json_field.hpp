#pragma once

#include <nlohmann/json.hpp>

#include <string_view>

namespace halvard::client {

/// A string, boolean or whole number from 0 up, at the top level of the object that `text` starts
/// with. Null if there is no such field. It parses no further than the field, so that a viewer does
/// not pay for a frame's whole summary once for each gateway.
nlohmann::json json_field(std::string_view text, std::string_view name);

}  // namespace halvard::client
