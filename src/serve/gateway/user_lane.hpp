#pragma once

#include <fmt/core.h>

#include <string>

namespace halvard::gateway {

/// Whose thread reads this user's requests. Each lane keeps its thread, and those who sign on are
/// without number, so they share a few. Only their names have an `@`.
inline std::string lane_of(const std::string& user) {
  constexpr size_t kSharedLanes = 4;
  if (user.find('@') == std::string::npos) return user;
  return fmt::format("@{}", std::hash<std::string>()(user) % kSharedLanes);
}

}  // namespace halvard::gateway
