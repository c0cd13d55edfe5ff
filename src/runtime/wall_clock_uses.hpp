#pragma once

// A wall clock may be wrong by any amount, so it decides nothing on the data's path. These are the
// only ways in which `pipeline` may read one, and `scripts/lint` refuses any other.

#include <algorithm>
#include <cstdint>

#include "base/find_pulse.hpp"
#include "runtime/env.hpp"

namespace halvard {

/// When something happened, to be shown to people or to time the path.
inline int64_t label_ns(const Env& env) {
  return env.wall_ns();
}

/// How far a time from another clock is ahead of this one, to be recorded or reported.
inline Duration measure_lead(const Env& env, int64_t time_ns) {
  return Duration(time_between(env.wall_ns(), time_ns));
}

/// When an order came. Beside a timing source that lags, nothing else says which pulse it is for.
inline int64_t order_time_ns(const Env& env) {
  return env.wall_ns();
}

/// A floor for a counter, which keeps a cluster that is restored from a copy from using a number
/// twice. JSON holds it exactly.
inline uint64_t floor_across_restores(const Env& env) {
  return static_cast<uint64_t>(std::clamp<int64_t>(env.wall_ns() / 1000, 0, int64_t{1} << 52));
}

}  // namespace halvard
