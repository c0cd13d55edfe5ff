#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace halvard::tree {

/// Holds back the first reads of a node's new subscriptions while they keep being cancelled. What
/// the log has sent cannot be taken back, so parents that keep replacing a node whose port is full
/// would keep it full.
class Brake {
 public:
  static constexpr Duration kCost = 200ms;
  /// So many cost nothing, after a quiet spell.
  static constexpr int kFree = 3;
  static constexpr Duration kLongest = 1s;

  /// A subscription has ended while its first reads were on their way.
  void note_waste(Instant now) {
    until_ = std::clamp(until_, now - kFree * kCost, now + kLongest - kCost) + kCost;
  }
  Instant until() const { return until_; }

 private:
  Instant until_;
};

}  // namespace halvard::tree
