#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// A histogram has `groups * bins` bins. An image is one group with a bin for each pixel.
struct HistogramShape {
  uint32_t groups = 0;
  uint32_t bins = 0;

  uint32_t size() const { return groups * bins; }
};

HistogramShape shape_of(const Instrument& instrument, const HistogramSpec& spec);
/// Over all the histograms.
uint64_t bins_in(const Instrument& instrument, const Settings& settings);

/// The group of the pixel at `position` in bank number `bank`, for a histogram with no region.
uint32_t group_of(const Instrument& instrument, const HistogramSpec& spec, uint32_t bank,
                  uint32_t position);

/// The `bins + 1` edges. Bin k holds the values from edge k up to, but not including, edge k + 1.
std::vector<double> bin_edges(const Axis& axis);

/// Edge `bin` of a linear axis, other than the last.
inline double linear_edge(const Axis& axis, uint32_t bin) {
  return axis.low + (axis.high - axis.low) * bin / axis.bins;
}

/// "tof", "wavelength", "d_spacing" or "q".
std::string_view quantity_name(Quantity quantity);
std::optional<Quantity> parse_quantity(std::string_view name);
/// "us", "angstrom" or "1/angstrom".
std::string_view unit_of(Quantity quantity);

/// An event's value on an axis, given its pixel's flight path and DIFC. It may be infinite or NaN.
double value_of(Quantity quantity, int32_t tof_ns, double flight_path_m, double difc);

/// Wavelength in angstrom = this * time of flight in microseconds / flight path in metres.
inline constexpr double kWavelengthFactor = 3.956034006e-3;

}  // namespace halvard
