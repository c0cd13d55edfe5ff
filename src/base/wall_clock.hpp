#pragma once

#include "base/time.hpp"

namespace halvard {

/// Nanoseconds since 1970 by this machine's clock. Protocol code uses `Env::wall_ns` instead.
inline int64_t system_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace halvard
