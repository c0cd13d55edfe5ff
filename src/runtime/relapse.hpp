#pragma once

#include <optional>
#include <utility>

#include "base/time.hpp"

namespace halvard {

/// Tells an outage from trouble that keeps coming back. What was allowed for the first may be
/// dropped as soon as it is over, so that the next failure is noticed as quickly as ever. To drop
/// it for the second would cost a useless takeover at every return.
class Relapse {
 public:
  static constexpr Duration kMemory = 10s;

  void note_trouble(Instant now) {
    if (std::exchange(well_, false)) relapsed_ = troubled_at_ && now - *troubled_at_ < kMemory;
    troubled_at_ = now;
  }
  void note_well() { well_ = true; }

  /// Whether the last trouble began soon after the one before it had ended.
  bool happened() const { return relapsed_; }

 private:
  std::optional<Instant> troubled_at_;
  bool well_ = true;
  bool relapsed_ = false;
};

}  // namespace halvard
