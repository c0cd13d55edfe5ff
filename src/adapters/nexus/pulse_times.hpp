#pragma once

// Rules for lists of pulse times, in nanoseconds since 1970.

#include <cstddef>
#include <cstdint>
#include <vector>

namespace halvard::nexus {

/// Times this close are of one pulse. It is a tenth of the shortest period that Halvard takes.
inline constexpr int64_t kSamePulseNs = 100'000;

/// Each pulse of these lists once, in order. Impossible times are left out.
std::vector<int64_t> distinct_pulses(const std::vector<std::vector<int64_t>*>& lists);

struct Rhythm {
  /// 0 if there are too few pulses to tell.
  double period_ns = 0;
  /// Whether nearly every step is a whole number of periods, so that a longer one skips pulses.
  bool steady = false;
};

Rhythm rhythm_of(const std::vector<int64_t>& pulses);

/// Gives each wild time the one that its neighbours in its list imply, and returns how many there
/// were. A time is wild if it is impossible, or one of a few that lie further from the rest than
/// the rest is long, or lies apart from the rest while its neighbours leave room for it. Nothing is
/// mended if most times are impossible, or there are only a few.
size_t mend_wild_times(const std::vector<std::vector<int64_t>*>& lists);

}  // namespace halvard::nexus
