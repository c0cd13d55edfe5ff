#pragma once

// Rules for lists of pulse times, in nanoseconds since 1970.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace halvard::nexus {

/// Times this close are of one pulse. It is a tenth of the shortest period that Halvard takes.
inline constexpr int64_t kSamePulseNs = 100'000;

/// Each pulse of these lists once, in order, by the earliest of its times. Impossible times are
/// left out.
std::vector<int64_t> distinct_pulses(const std::vector<std::vector<int64_t>*>& lists,
                                     int64_t same_ns = kSamePulseNs);

/// The period that these pulses suggest by themselves, or 0 if they are too few.
double typical_period(const std::vector<int64_t>& pulses);

/// How pulses follow a period that is given.
struct Beat {
  /// Whether nearly every step is a whole number of periods, so that a longer one skips pulses.
  bool is_kept = false;
  /// As they measure it, which is a little off where a source follows the mains.
  double period_ns = 0;
  /// Every step is a multiple of this many periods, as when every second pulse is skipped.
  uint64_t stride = 1;
};

/// `grain_ns` is how coarsely the times are stored.
Beat beat_of(const std::vector<int64_t>& pulses, double period_ns, int64_t grain_ns);
/// Whether two periods, or rates, are the same but for a source's drift or a rounded figure.
bool are_one_rate(double one, double other);

/// Gives each wild time the one that its neighbours in its list imply, and returns how many there
/// were. A time is wild if it is impossible, or one of a few that lie further from the rest than
/// the rest is long, or lies apart from the rest while its neighbours leave room for it. Nothing is
/// mended if most times are impossible, or there are only a few.
size_t mend_wild_times(const std::vector<std::vector<int64_t>*>& lists);

/// Whether they are as many, and each of `times` lies in the period that its fellow begins.
bool lie_in_periods(const std::vector<int64_t>& times, const std::vector<int64_t>& pulses,
                    int64_t period_ns);
/// How much later each of `times` is than its fellow in `others`, if they are as many and that is
/// always the same, and more than nothing, to within `same_ns`.
std::optional<int64_t> steady_shift(const std::vector<int64_t>& times,
                                    const std::vector<int64_t>& others, int64_t same_ns);

}  // namespace halvard::nexus
