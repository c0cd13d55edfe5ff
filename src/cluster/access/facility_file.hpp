#pragma once

#include <toml++/toml.h>

#include <string>
#include <string_view>
#include <vector>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// Reads a parsed facility file, passing over its `[client]` table if it has one.
Facility load_facility(const toml::table& file);

/// Turns `rack[08-10]` into `rack08`, `rack09` and `rack10`. Throws `Error` on a bad name or range.
std::vector<std::string> expand_hosts(std::string_view pattern);

std::string to_toml(const toml::table& table);

}  // namespace halvard::cluster
