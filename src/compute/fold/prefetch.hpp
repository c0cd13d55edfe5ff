#pragma once

#include <cstddef>
#include <span>
#include <tuple>

namespace halvard {

inline constexpr size_t kLineBytes = 64;

/// A worker sleeps for most of each window, and wakes to find its tables gone from the caches.
/// Asking for them in order is several times quicker than missing them at random. These are
/// real loads, since prefetch instructions proved to do much less.
inline void prefetch(std::span<const std::byte> memory) {
  for (size_t at = 0; at < memory.size(); at += kLineBytes)
    std::ignore = std::byte(static_cast<const volatile std::byte&>(memory[at]));
}

}  // namespace halvard
