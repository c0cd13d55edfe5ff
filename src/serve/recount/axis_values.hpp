#pragma once

#include "compute/events/blocks.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::recount {

/// By event of a block: its pixel's flight path for a wavelength, and otherwise its DIFC. All are
/// set, also those past the last event.
using Divisors = std::array<double, events::kBlockEvents>;

/// A block's events, with their whole flights and the lags of the pulses that made them.
struct Flights : events::Block {
  std::array<double, events::kBlockEvents> flights_ns{};
  std::array<uint32_t, events::kBlockEvents> lags{};
};

/// By event of a block.
struct AxisValues {
  std::array<double, events::kBlockEvents> values;
  /// A bin at or near the value's own, or -1 if it is not on the axis.
  std::array<int32_t, events::kBlockEvents> guesses;
};

/// `scale` is the bins for each unit of the axis, or of its logarithm.
void find_axis_values(const Axis& axis, double scale, double emission_delay_ns,
                      const Flights& block, const Divisors& divisors, AxisValues& found);

}  // namespace halvard::recount
