#pragma once

#include <algorithm>
#include <vector>

#include "base/codec.hpp"

namespace halvard {

/// The pulses from `begin` up to, but not including, `end`.
struct PulseRange {
  Pulse begin;
  Pulse end;

  bool empty() const { return begin >= end; }
  bool contains(Pulse pulse) const { return begin <= pulse && pulse < end; }
  bool operator==(const PulseRange&) const = default;
  MSGPACK_DEFINE(begin, end)
};

/// In order. None is empty, and no two touch.
using PulseRanges = std::vector<PulseRange>;

inline void add_range(PulseRanges& ranges, PulseRange more) {
  if (more.empty()) return;
  const auto first = std::ranges::lower_bound(ranges, more.begin, {}, &PulseRange::end);
  const auto last = std::ranges::upper_bound(ranges, more.end, {}, &PulseRange::begin);
  if (first != last) {
    more = {std::min(more.begin, first->begin), std::max(more.end, std::prev(last)->end)};
  }
  ranges.insert(ranges.erase(first, last), more);
}

inline bool contains(const PulseRanges& ranges, Pulse pulse) {
  const auto range = std::ranges::upper_bound(ranges, pulse, {}, &PulseRange::end);
  return range != ranges.end() && range->contains(pulse);
}

/// Takes the pulses before `end` out of `ranges`, and returns them.
inline PulseRanges take_before(PulseRanges& ranges, Pulse end) {
  const auto rest = std::ranges::upper_bound(ranges, end, {}, &PulseRange::end);
  PulseRanges taken(ranges.begin(), rest);
  ranges.erase(ranges.begin(), rest);
  if (!ranges.empty() && ranges.front().begin < end) {
    taken.push_back({ranges.front().begin, end});
    ranges.front().begin = end;
  }
  return taken;
}

}  // namespace halvard
