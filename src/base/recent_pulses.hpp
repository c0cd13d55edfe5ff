#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/codec.hpp"

namespace halvard {

/// What the timing system said of one pulse and of the IDs just before it. A slow neutron is
/// stamped with a later pulse than the one that made it, and a lag counts the IDs between the two.
struct RecentPulses {
  /// Every lag is below this.
  static constexpr uint32_t kLags = 64;

  /// A bit for each lag.
  uint64_t declared = 0;
  uint64_t vetoed = 0;
  /// By lag, up to the last that is not 0.
  std::vector<uint32_t> periods;

  bool is_declared(uint32_t lag) const { return ((declared >> lag) & 1) != 0; }
  bool is_vetoed(uint32_t lag) const { return ((vetoed >> lag) & 1) != 0; }
  uint32_t period(uint32_t lag) const { return lag < periods.size() ? periods[lag] : 0; }
  /// A period holds through skipped IDs.
  uint32_t period_in_force(uint32_t lag) const {
    return period(lag + std::countr_zero(declared >> lag));
  }

  /// Moves on by this many IDs that were not declared.
  void skip(uint64_t ids) {
    declared = ids < kLags ? declared << ids : 0;
    vetoed = ids < kLags ? vetoed << ids : 0;
    if (periods.empty()) return;
    periods.insert(periods.begin(), std::min<uint64_t>(ids, kLags), 0);
    while (!periods.empty() && (periods.size() > kLags || periods.back() == 0)) periods.pop_back();
  }

  /// Moves on to the next ID, which was declared.
  void add(bool has_veto, uint32_t its_period) {
    skip(1);
    declared |= 1;
    vetoed |= has_veto ? 1 : 0;
    if (its_period != 0) (periods.empty() ? periods.emplace_back() : periods.front()) = its_period;
  }

  bool operator==(const RecentPulses&) const = default;
  MSGPACK_DEFINE(declared, vetoed, periods)
};

}  // namespace halvard
