#include "model/instrument/mask_flags.hpp"

#include <fmt/format.h>

#include <set>

namespace halvard {

std::optional<std::string> check_not_flags(const std::vector<std::string>& parts) {
  const std::set<std::string> distinct(parts.begin(), parts.end());
  if (parts.size() <= 2 || parts.size() < 2 * distinct.size() ||
      (!distinct.contains("0") && !distinct.contains("1"))) {
    return std::nullopt;
  }
  return fmt::format(
      "these {} numbers have only {} different values, so they seem to be a flag for each pixel; "
      "give the ids of the pixels to mask, each once",
      parts.size(), distinct.size());
}

}  // namespace halvard
