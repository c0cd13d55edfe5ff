#pragma once

#include <cstddef>
#include <span>
#include <tuple>

namespace halvard {

/// A worker sleeps for most of each window, and wakes to find its tables gone from the caches.
/// Asking for them in order is several times quicker than missing them at random.
inline void prefetch(std::span<const std::byte> memory) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; at < memory.size(); at += kLineBytes)
    std::ignore = std::byte(static_cast<const volatile std::byte&>(memory[at]));
}

}  // namespace halvard
