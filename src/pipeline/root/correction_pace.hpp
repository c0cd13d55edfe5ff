#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace halvard::root {

/// Paces the corrections that leave their windows partial. A backlog's parts come in far apart, and
/// a frame for each part of each window would take what the backlog needs. A standby keeps the same
/// account, to know how long its leader may rest.
class CorrectionPace {
 public:
  static constexpr int kPerWindowPeriod = 2;
  static constexpr Duration kLongestRest = 1s;

  explicit CorrectionPace(Duration window_period) : period_(window_period) {}

  void note_correction(Instant now) {
    rest_until_ =
        std::min(std::max(rest_until_, now) + period_ / kPerWindowPeriod, now + kLongestRest);
    resting_ = rest_until_ > now + period_;
  }
  /// How long the next ones are to wait for each other.
  Duration rest(Instant now) const { return std::max(period_, rest_until_ - now); }
  /// At least that, and changes seldom.
  Duration longest_rest() const { return resting_ ? std::max(period_, kLongestRest) : period_; }

 private:
  Duration period_;
  Instant rest_until_;
  bool resting_ = false;
};

}  // namespace halvard::root
