#pragma once

#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace halvard::nexus {

/// What is known of the time of one point of a sensor's log, in seconds.
struct PointTime {
  Pulse pulse;
  /// That pulse's, by timing's clock.
  double of_pulse = 0;
  /// What the reading's source stated, by a clock of its own.
  std::optional<double> stated;
};

/// A time for each point. They are given in the order in which they replace each other, which a
/// log can express only by times that never fall.
///
/// Each point wishes for its stated time, or else for its pulse's on the sensor's clock. The most
/// wishes that are in order are granted. Every other point gets its pulse's time, as nearly as its
/// neighbours allow, so no point is ever moved by one that was moved itself. Times fall only where
/// the pulses' own do.
std::vector<double> log_times(const std::vector<PointTime>& points);

}  // namespace halvard::nexus
