#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <iterator>
#include <ranges>

namespace halvard {

/// Where a time lies among pulses whose times are known.
template <class Mark>
struct FoundPulse {
  /// The last that had begun by then, and the first that had not. Either may be null.
  const Mark* last = nullptr;
  const Mark* next = nullptr;
  /// The whole periods since `last`. Without one they count from `next`, and are negative.
  int64_t periods = 0;
};

/// Turns a time into a pulse. `marks` are in order of time, and `since_ns` says for how long one
/// had been under way at the time that is sought, which is negative if it had not begun.
/// Where marks are out of order, the result is still two neighbours with the time between them.
/// With a period under 1 ns, no periods are counted.
template <std::ranges::random_access_range Marks, class Since>
FoundPulse<std::ranges::range_value_t<Marks>> find_pulse(const Marks& marks, Since since_ns,
                                                         double period_ns = 0) {
  FoundPulse<std::ranges::range_value_t<Marks>> found;
  if (marks.empty()) return found;
  const auto has_begun = [&](const auto& mark) { return since_ns(mark) >= 0; };
  const auto next = std::ranges::partition_point(marks, has_begun);
  if (next != marks.begin()) found.last = &*std::prev(next);
  if (next != marks.end()) found.next = &*next;
  if (period_ns < 1) return found;
  constexpr double kMostPeriods = 1e18;
  const auto since = static_cast<double>(since_ns(next == marks.begin() ? *next : *found.last));
  found.periods =
      static_cast<int64_t>(std::clamp(std::floor(since / period_ns), -kMostPeriods, kMostPeriods));
  return found;
}

/// `later - earlier`, or the nearest number that fits. Times from outside may be anything.
inline int64_t time_between(int64_t earlier_ns, int64_t later_ns) {
  int64_t between = 0;
  if (!__builtin_sub_overflow(later_ns, earlier_ns, &between)) return std::max(between, -INT64_MAX);
  return later_ns > earlier_ns ? INT64_MAX : -INT64_MAX;
}

/// `time_ns + step_ns`, in the same way.
inline int64_t time_after(int64_t time_ns, int64_t step_ns) {
  return time_between(-std::max(step_ns, -INT64_MAX), time_ns);
}

/// `find_pulse` for marks that have a `time_ns` on the clock of the time that is sought.
template <std::ranges::random_access_range Marks>
auto find_pulse_at(const Marks& marks, int64_t time_ns, double period_ns = 0) {
  return find_pulse(
      marks, [time_ns](const auto& mark) { return time_between(mark.time_ns, time_ns); },
      period_ns);
}

}  // namespace halvard
