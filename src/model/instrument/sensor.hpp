#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace halvard {

/// A sensor begins when it is added, moved to another source or given another unit.
struct SensorStart {
  /// The number of the change that began it, among all that have been ordered. Unlike the version
  /// that it makes, that is known while it is only planned. It is 0 for the first description's
  /// sensors, and for those that a release up to 14da856 began.
  uint64_t generation = 0;
  Pulse at;
  bool planned = false;
  bool operator==(const SensorStart&) const = default;
  MSGPACK_DEFINE(generation, at, planned)
};

/// How the geometry follows a sensor. See `motors.hpp`.
struct Motor {
  enum class Drives : uint8_t {
    kOmega,
    kChi,
    kPhi,
    kBandStart,
    kIncidentEnergy,
    kShift,
    kLift,
    kTurn
  };

  Drives drives = Drives::kOmega;
  /// Those that it moves. With none, all of them.
  std::vector<std::string> banks;
  /// These three are in the sensor's unit. The position is NaN until one is recorded.
  double offset = 0;
  double tolerance = 0;
  double position = NAN;
  /// From that unit to the description's.
  double scale = 0;
  /// Whether it bears on which pulse an event is taken to come from.
  bool unwraps = false;

  double value_at(double reading) const { return (reading + offset) * scale; }
  bool stands_at(double reading) const { return std::abs(reading - position) <= tolerance; }
};

struct Sensor {
  std::string name;
  std::string unit;
  /// A reading that is older than this is not in force. With 0 there is no limit.
  double stale_after_s = 0;
  SensorStart start;
  /// The EPICS process variable that gives its readings, if any.
  std::string pv;
  std::optional<Motor> motor;
};

/// A source had this sensor, or had it in another unit, until a pulse.
struct FormerSensor {
  static constexpr uint64_t kNotYet = UINT64_MAX;

  SourceIndex source = 0;
  std::string name;
  Pulse until;
  /// Only from 14da856: when ingest took the order, if it was to act at once.
  int64_t ordered_ns = 0;
  /// 14da856 stored none of these.
  std::optional<std::string> unit;
  uint64_t generation = 0;
  /// The version of the description that ended it, or `kNotYet`.
  uint64_t ended_by = 0;
  bool operator==(const FormerSensor&) const = default;
  MSGPACK_DEFINE(source, name, until, ordered_ns, unit, generation, ended_by)
};

}  // namespace halvard
