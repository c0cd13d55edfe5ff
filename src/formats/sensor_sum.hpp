#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "base/pulse_ranges.hpp"
#include "formats/run_plan.hpp"

namespace halvard {

/// One sensor over the good pulses of a window, or of a run.
struct SensorSum {
  std::string unit;
  /// Those at whose end it had a value, and the sum of those values.
  uint64_t pulses = 0;
  double sum = 0;
  /// Of those values, and of any that were replaced within such a pulse.
  std::optional<ValueRange> extremes;
  /// Some of them come from readings whose own pulses are not known exactly.
  bool marked = false;
  /// If the run has a gate on it: those for which it was not known to be in range.
  PulseRanges unguarded;
  uint64_t unguarded_pulses = 0;
  double unguarded_charge_uah = 0;

  void widen(ValueRange more) { extremes = more.with(extremes); }
  /// That of a steady sensor is exactly its value.
  std::optional<double> mean() const {
    if (pulses == 0 || !extremes) return std::nullopt;
    return std::clamp(sum / static_cast<double>(pulses), extremes->low, extremes->high);
  }
  MSGPACK_DEFINE(unit, pulses, sum, extremes, marked, unguarded, unguarded_pulses,
                 unguarded_charge_uah)
};

/// By sensor.
using SensorSums = std::map<std::string, SensorSum>;

}  // namespace halvard
