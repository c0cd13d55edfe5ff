#pragma once

#include "serve/offline/run.hpp"

namespace halvard::offline {

/// A reading, or the pulse from which the one before it is no longer in force.
struct SensorPoint {
  /// It has its unit, unless its sensor did not exist at its pulse.
  Reading reading;
  bool ends = false;
  /// Its `readings_given_ns`.
  int64_t given_ns = 0;
};

/// By name, all that became of a run's sensors, from the readings that were in force at its start.
/// Each point replaces the one before.
std::map<std::string, std::vector<SensorPoint>> sensor_points(History& history, const Run& run);

/// NaN if the sensor with these points has none at that pulse.
double value_in(const std::vector<SensorPoint>& points, Pulse pulse);

}  // namespace halvard::offline
