#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace halvard::offline {

inline constexpr Duration kDialAgainAfter = 200ms;
inline constexpr Duration kPatienceForOne = 2s;
inline constexpr Duration kPatienceForSeveral = 10s;

/// Long enough for a restart, but only a moment for the last, as any one can be done without.
inline Duration patience_for_archivers(size_t missing, size_t all) {
  return missing == 1 && all > 1 ? kPatienceForOne : kPatienceForSeveral;
}

}  // namespace halvard::offline
