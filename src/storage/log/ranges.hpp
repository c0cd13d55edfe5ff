#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "storage/store/store.hpp"

namespace halvard::log {

/// A set of offsets, as ranges in order that do not touch.
using Ranges = std::vector<store::OffsetRange>;

/// The first offset from `offset` on that is not in the set.
inline Offset run_end(const Ranges& ranges, Offset offset) {
  const auto range = std::ranges::upper_bound(ranges, offset, {}, &store::OffsetRange::end);
  return range != ranges.end() && range->begin <= offset ? range->end : offset;
}

/// The first offset from `offset` on that is in the set, or the highest of all.
inline Offset next_held(const Ranges& ranges, Offset offset) {
  const auto range = std::ranges::upper_bound(ranges, offset, {}, &store::OffsetRange::end);
  return range == ranges.end() ? Offset::max() : std::max(offset, range->begin);
}

inline bool contains(const Ranges& ranges, Offset offset) {
  return run_end(ranges, offset) > offset;
}

/// Appends the `gaps` to `found`.
inline void add_gaps(const Ranges& ranges, store::OffsetRange within, Ranges& found) {
  for (auto range = std::ranges::upper_bound(ranges, within.begin, {}, &store::OffsetRange::end);
       range != ranges.end() && range->begin < within.end; ++range) {
    if (within.begin < range->begin) found.push_back({within.begin, range->begin});
    within.begin = range->end;
  }
  if (within.begin < within.end) found.push_back(within);
}

/// The parts of `within` that are not in the set.
inline Ranges gaps(const Ranges& ranges, store::OffsetRange within) {
  Ranges found;
  add_gaps(ranges, within, found);
  return found;
}

inline Ranges without(const Ranges& ranges, const Ranges& others) {
  Ranges left;
  for (const store::OffsetRange& range : ranges) add_gaps(others, range, left);
  return left;
}

inline Ranges in_both(const Ranges& ranges, const Ranges& others) {
  return without(ranges, without(ranges, others));
}

inline Ranges in_either(const Ranges& ranges, const Ranges& others) {
  constexpr store::OffsetRange kAll{Offset{}, Offset::max()};
  return gaps(without(gaps(ranges, kAll), others), kAll);
}

inline uint64_t size_of(const Ranges& ranges) {
  uint64_t size = 0;
  for (const store::OffsetRange& range : ranges) size += range.end - range.begin;
  return size;
}

inline void insert(Ranges& ranges, Offset offset) {
  const auto range = std::ranges::lower_bound(ranges, offset, {}, &store::OffsetRange::end);
  if (range == ranges.end() || range->begin > offset + 1) {
    ranges.insert(range, {offset, offset + 1});
    return;
  }
  range->begin = std::min(range->begin, offset);
  range->end = std::max(range->end, offset + 1);
  if (const auto next = std::next(range); next != ranges.end() && next->begin == range->end) {
    range->end = next->end;
    ranges.erase(next);
  }
}

}  // namespace halvard::log
