#pragma once

#include "compute/fold/totals.hpp"
#include "pipeline/worker/messages.hpp"

namespace halvard::worker {

/// One share's totals over the pulses from `begin` to `end`, except for those in `gaps`.
struct PartialTotals {
  /// With more gaps than this, it forgets all that it has, and is one gap.
  static constexpr size_t kMaxGaps = 1024;

  /// Moves the end on to `pulse`, with nothing added.
  void skip_to(Pulse pulse) {
    if (pulse <= end) return;
    if (gaps.size() >= kMaxGaps) *this = {begin, begin};
    if (gaps.empty() || gaps.back().end < end) gaps.push_back({end, end});
    end = gaps.back().end = pulse;
  }

  uint64_t missing_pulses() const {
    uint64_t pulses = 0;
    for (const Gap& gap : gaps) pulses += gap.end - gap.begin;
    return pulses;
  }

  Pulse begin;
  Pulse end;
  Totals totals;
  Gaps gaps;
};

}  // namespace halvard::worker
