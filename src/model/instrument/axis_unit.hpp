#pragma once

// An order may leave the unit of a sensor's axis open. The description of its pulses then gives it.

#include <algorithm>

#include "model/instrument/slicing.hpp"

namespace halvard {

/// Empty if the histogram has no sensor's axis, or the description lacks that sensor.
inline std::string described_axis_unit(const Instrument& described, const HistogramSpec& spec) {
  const Axis* const axis = sensor_axis(spec);
  const Sensor* const sensor = axis != nullptr ? described.find_sensor(axis->sensor) : nullptr;
  return sensor != nullptr ? sensor->unit : "";
}

/// A unit that the order has stated stays.
inline void fill_axis_unit(HistogramSpec& spec, const std::string& unit) {
  const auto fill = [&unit](Axis& axis) {
    if (axis.quantity == Quantity::kSensor && axis.unit.empty()) axis.unit = unit;
  };
  if (spec.axis) fill(*spec.axis);
  if (spec.outer_axes) std::ranges::for_each(*spec.outer_axes, fill);
}

}  // namespace halvard
