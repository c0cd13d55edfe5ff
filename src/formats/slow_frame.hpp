#pragma once

#include <string>
#include <vector>

#include "runtime/role.hpp"

namespace halvard {

/// A root counts its slow frames under this, a slash and each process that they waited for.
inline constexpr std::string_view kAwaitedMetric = "slow_frames_awaiting_total";

/// Where the time went, for the slowest of some frames in a row that waited for the same thing.
struct SlowFrame {
  /// As viewers know it.
  uint64_t number = 0;
  uint64_t frames = 1;
  double age_seconds = 0;
  /// From the window's close to its complete frame's commit, in order and in seconds.
  std::vector<std::pair<std::string, double>> steps;
  /// Whom the longest step waited for: the addresses of processes, or a source's name.
  std::vector<std::string> awaited;

  double seconds() const;
  const std::pair<std::string, double>& longest_step() const;

  /// It travels among the parts of its root's report.
  Report to_part() const;
  static std::optional<SlowFrame> from_part(const Report& part);
};

}  // namespace halvard
