#pragma once

#include <algorithm>
#include <cmath>

#include "runtime/durations.hpp"

namespace halvard::root {

/// How long a standby waits for something. It covers twice the longest recent delay that was no
/// fault of the leader's. Unlike other duplicates, a takeover undoes the first peer's work, so this
/// follows the peak and not the median.
class LeaderWait {
 public:
  LeaderWait(Duration least, Duration most) : least_(least), most_(most) {}

  /// One outage shows as several delays at once, so it grows at most threefold for them all.
  void allow_for(Duration delay, Instant now) {
    if (now >= limited_until_) {
      limit_ = 2 * value(now);
      limited_until_ = now + value(now);
    }
    peak_ = std::max(value(now) - least_, std::min(2 * delay, limit_));
    peak_at_ = now;
  }

  /// It becomes twice what it is, or twice `delay` if that is longer.
  void double_up(Duration delay, Instant now) {
    peak_ = std::min(2 * std::max(value(now), delay), most_) - least_;
    peak_at_ = now;
  }

  /// What it has grown by is halved in four times the most that it can be.
  Duration value(Instant now) const {
    const double left = std::exp2(-to_seconds(now - peak_at_) / to_seconds(4 * most_));
    return std::min(least_ + std::chrono::duration_cast<Duration>(peak_ * left), most_);
  }
  Duration most() const { return most_; }

 private:
  Duration least_;
  Duration most_;
  Duration peak_{};
  Instant peak_at_;
  Duration limit_{};
  Instant limited_until_;
};

}  // namespace halvard::root
