#pragma once

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "formats/readings.hpp"

namespace halvard {

/// The most readings that a frame lists, so that it fits an entry. Of a source whose readings would
/// pass that, it lists each sensor's last. The rest are tallied in `Gaps::unlisted`.
inline constexpr size_t kMaxWindowReadings = size_t{1} << 18;

/// Towards that limit, a reading with a text counts as this many.
inline constexpr size_t kRoomForText = 5;

inline size_t room_for(const std::vector<Reading>& readings) {
  return readings.size() +
         (kRoomForText - 1) * std::ranges::count_if(readings, [](const Reading& one) {
           return one.text.has_value();
         });
}

/// Among a window's readings, one without a name stands for a `Record::interrupted_at`.
inline bool is_interruption(const Reading& reading) {
  return reading.name.empty();
}

/// Keeps only each sensor's last, and returns how many went.
inline size_t keep_last_readings(std::vector<Reading>& readings) {
  std::set<std::string> names;
  std::vector<Reading> last;
  for (Reading& reading : readings | std::views::reverse) {
    if (names.insert(reading.name).second) last.push_back(std::move(reading));
  }
  const size_t dropped = readings.size() - last.size();
  readings = {last.rbegin(), last.rend()};
  return dropped;
}

}  // namespace halvard
