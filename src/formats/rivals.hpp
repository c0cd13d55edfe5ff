#pragma once

// A marked reading may be of pulses before the one that it is listed at. In those, it is a rival to
// the value in force.

#include <cmath>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/pulse_ranges.hpp"
#include "formats/readings.hpp"
#include "formats/run_plan.hpp"

namespace halvard {

/// What a reading without a value stands for.
inline constexpr ValueRange kAnyValue{-INFINITY, INFINITY};

ValueRange values_of(const Reading& reading);

/// Those of one sensor.
class Rivals {
 public:
  void add(PulseRange pulses, ValueRange values);
  void add(const Rivals& more);
  /// Takes out those of the pulses before `end`, and returns them.
  Rivals take_before(Pulse end);
  void place_in_era(Era era);

  bool empty() const { return values_.empty(); }
  PulseRanges pulses() const;
  /// The least and the most that any has in these pulses.
  std::optional<ValueRange> values_in(PulseRange pulses) const;
  bool operator==(const Rivals&) const = default;
  MSGPACK_DEFINE(values_)

 private:
  /// By a first pulse and an end. The stretches may overlap.
  std::map<std::pair<Pulse, Pulse>, ValueRange> values_;
};

/// By sensor. None is empty.
using SensorRivals = std::map<std::string, Rivals>;

/// Adds a marked reading, for those of the `within` pulses that it is a rival in.
void add_rival(SensorRivals& rivals, const Reading& reading, PulseRange within);

}  // namespace halvard
