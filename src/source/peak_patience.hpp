#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.hpp"

namespace halvard::source {

/// How long to wait for something before acting on its absence: twice the longest recent wait, and
/// at least `least`. A switch of ingests costs far more than a duplicate, so unlike `Patience` this
/// follows the worst wait rather than the usual one, and forgets by time rather than by samples.
class PeakPatience {
 public:
  static constexpr Duration kHalfLife = 3s;

  explicit PeakPatience(Duration least) : least_(least) {}

  void observe(Instant now, Duration wait) {
    peak_ = std::max(peak(now), wait);
    peak_at_ = now;
  }

  Duration limit(Instant now) const { return std::max(least_, 2 * peak(now)); }

 private:
  Duration peak(Instant now) const {
    const double halvings = to_seconds(now - peak_at_) / to_seconds(kHalfLife);
    return std::chrono::duration_cast<Duration>(peak_ * std::exp2(-std::max(halvings, 0.0)));
  }

  Duration least_;
  Duration peak_{};
  Instant peak_at_;
};

}  // namespace halvard::source
