#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.hpp"

namespace halvard::tree {

/// How much of a node's time background work may take. Live windows come one period apart, unless
/// something on their way is short of cores, disk or network, or is catching up. So their rhythm
/// tells of trouble anywhere before the node, with no message and no wall clock.
class Pace {
 public:
  /// After a window that is out of step, work rests this many times as long as it took.
  static constexpr double kMostRestFactor = 32;
  /// The factor then halves this often.
  static constexpr Duration kHalfLife = 200ms;
  /// So that the work ends even if the trouble does not.
  static constexpr Duration kLongestRest = 250ms;
  static constexpr Duration kCatchingUpRest = 1s;
  static constexpr Duration kLeastTolerance = 50ms;
  /// A window that is overdue by this much is no longer expected.
  static constexpr Duration kIdleAfter = 2s;
  /// Windows that come fast for longer than this may always do so, as from a replayed file.
  static constexpr Duration kLongestCatchingUp = 60s;

  explicit Pace(Duration period)
      : period_(period),
        tolerance_(std::max(period / 2, kLeastTolerance)),
        usual_interval_(period) {}

  /// A live window has been folded, `interval` after the one before it.
  void note_window(Instant now, Duration interval) {
    if (!is_fast(now)) fast_since_ = now;
    due_at_ = now + period_;
    usual_interval_ += (std::min(interval, period_ + kIdleAfter) - usual_interval_) / 8;
    if (interval > period_ + tolerance_ || interval < period_ - tolerance_) upset_at_ = now;
  }

  /// Whether windows come faster than real time, as while a backlog is worked off.
  bool catching_up(Instant now) const {
    return is_fast(now) && now - fast_since_ < kLongestCatchingUp;
  }

  /// How long to rest after background work that took `worked`.
  Duration rest(Instant now, Duration worked) const {
    if (catching_up(now)) return kCatchingUpRest;
    const bool overdue = now > due_at_ + tolerance_ && now < due_at_ + kIdleAfter;
    const double halvings = overdue ? 0 : to_seconds(now - upset_at_) / to_seconds(kHalfLife);
    const auto rest = worked * kMostRestFactor * std::exp2(-halvings);
    return std::min(std::chrono::duration_cast<Duration>(rest), kLongestRest);
  }

 private:
  bool is_fast(Instant now) const {
    return usual_interval_ < period_ * 3 / 4 && now < due_at_ + kIdleAfter;
  }

  Duration period_;
  Duration tolerance_;
  Duration usual_interval_;
  Instant due_at_;
  Instant upset_at_;
  Instant fast_since_;
};

}  // namespace halvard::tree
