#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace halvard {

inline constexpr size_t kMaxNameLength = 64;

/// Why `name` cannot name an instrument, source, bank, sensor or histogram, or nothing if it can.
/// A name that passes is safe in a path, a URL and a NeXus file.
[[nodiscard]] std::optional<std::string> check_name(std::string_view name);

/// The end of a message about an unknown `word`: "did you mean 'x'?", or the list of choices.
std::string suggest(std::string_view word, const std::vector<std::string_view>& choices);

}  // namespace halvard
