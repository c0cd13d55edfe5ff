#pragma once

// The path of each run's file, such as `/data/{proposal}/{instrument}_{run:06}.nxs`.

#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace halvard {

[[nodiscard]] std::optional<std::string> check_export_pattern(std::string_view pattern);

/// `pattern` has been checked. Each value stays within one file's or folder's name, whatever its
/// text, and one that is absent or empty reads `unknown`.
std::string fill_export_pattern(std::string_view pattern,
                                const std::map<std::string, std::string>& values);

}  // namespace halvard
