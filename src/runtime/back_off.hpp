#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace halvard {

/// `delay` doubled so many `times`, but no longer than `most`.
inline Duration doubled(Duration delay, uint64_t times, Duration most) {
  for (; times > 0 && delay < most; --times) delay *= 2;
  return std::min(delay, most);
}

}  // namespace halvard
