#include "adapters/kafka/unreadable.hpp"

#include <algorithm>
#include <utility>

namespace halvard::kafka {

void note_unreadable(Place& place, int64_t written_ns, Duration disorder) {
  std::vector<UnreadableTimes>& all = place.unreadable;
  if (!is_date(written_ns)) written_ns = 0;
  // The time before it may have been wild.
  const int64_t last_ns =
      written_ns != 0 && place.pulse_ns - kMaxClockLeadNs > written_ns ? 0 : place.pulse_ns;
  if (all.empty() || !all.back().is_last || !all.back().first_written_ns)
    all.push_back({.from_ns = last_ns - disorder.count(), .first_written_ns = written_ns});
  int64_t& until_ns = all.back().until_ns;
  until_ns = std::max(until_ns, std::max(written_ns, last_ns) + disorder.count());
}

void note_lost(Place& place, Duration disorder) {
  note_unreadable(place, 0, disorder);
  place.unreadable.back().until_ns = kNeverNs / 2;
}

void note_lost_since_read(Place& place, int64_t from_ns, Duration disorder) {
  place.unreadable.push_back({from_ns, place.pulse_ns + disorder.count(), false});
}

void note_readable(Place& place, int64_t time_ns, Duration disorder) {
  for (UnreadableTimes& times : place.unreadable) {
    // A stale time bounds nothing.
    if (time_ns < times.from_ns || !std::exchange(times.is_last, false)) continue;
    times.until_ns = std::min(times.until_ns, time_ns + disorder.count());
  }
}

std::optional<UnreadableTimes> settle_unreadable(Place& place, Duration disorder) {
  std::optional<UnreadableTimes> span;
  for (UnreadableTimes& times : place.unreadable) {
    const std::optional<int64_t> written_ns = std::exchange(times.first_written_ns, {});
    if (!written_ns) continue;
    // In a backlog, a quiet partition's last pulse may be hours earlier.
    if (times.until_ns - disorder.count() >= *written_ns - kMaxClockLeadNs) {
      const int64_t latest_ns = std::min(*written_ns, times.until_ns);
      times.from_ns = std::max(times.from_ns, latest_ns - kMaxEmptyNs - disorder.count());
    }
    if (!span) span = times;
    span = {std::min(span->from_ns, times.from_ns), std::max(span->until_ns, times.until_ns)};
  }
  return span;
}

void forget_unreadable(Place& place, int64_t closed_ns) {
  constexpr size_t kMostStretches = 8;
  std::vector<UnreadableTimes>& all = place.unreadable;
  std::erase_if(all, [&](const UnreadableTimes& times) { return times.until_ns < closed_ns; });
  for (; all.size() > kMostStretches; all.pop_back()) {
    UnreadableTimes& joined = all[all.size() - 2];
    joined = {std::min(joined.from_ns, all.back().from_ns),
              std::max(joined.until_ns, all.back().until_ns), all.back().is_last};
  }
}

}  // namespace halvard::kafka
