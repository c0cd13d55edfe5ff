#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// A checked histogram, as rows along its last axis. An image is one row with a bin for each pixel.
struct HistogramShape {
  uint32_t groups = 0;
  uint32_t bins = 0;
  /// The product of the other axes' bins.
  uint32_t rows_per_group = 1;

  uint32_t rows() const { return groups * rows_per_group; }
  uint32_t size() const { return rows() * bins; }
};

/// It goes by the histogram's own makeup.
HistogramShape shape_of(const Instrument& newest, const HistogramSpec& spec);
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

std::string_view quantity_name(Quantity quantity);
std::optional<Quantity> parse_quantity(std::string_view name);
std::vector<std::string_view> quantity_names();
/// Empty for a pure number.
std::string_view unit_of(Quantity quantity);
/// Those of its sensor, or else of its quantity.
std::string_view axis_name(const Axis& axis);
std::string_view unit_of(const Axis& axis);
bool has_axis(const HistogramSpec& spec, Quantity quantity);
/// Whether it has such an axis or such a cut.
bool goes_by(const HistogramSpec& spec, Quantity quantity);
inline bool is_of_picture(Quantity quantity) {
  return quantity == Quantity::kColumn || quantity == Quantity::kRow;
}
bool may_have_vector(Quantity quantity);
/// Such as `k along [1 -1 0]`, or the name alone.
std::string with_vector(std::string_view name, const std::vector<double>& vector);
/// Such as `k along [1 -1 0] from -0.1 to 0.1`.
std::string cut_in_words(const Axis& cut);

/// Whether an axis may allow for gravity, and whether it does unless told otherwise.
bool may_have_gravity(Quantity quantity);
bool has_gravity_by_default(Quantity quantity);
/// For a quantity that is a whole number, the first. Its axis then needs no range.
std::optional<double> first_number_of(Quantity quantity);

/// An event's value on an axis of one of the first five quantities, for elastic scattering without
/// DIFA or TZERO. It may be infinite or NaN.
double value_of(Quantity quantity, double flight_ns, double flight_path_m, double difc);

/// Wavelength in angstrom = this * time of flight in microseconds / flight path in metres.
inline constexpr double kWavelengthFactor = 3.956034006e-3;
/// Energy in meV = this * (metres / microseconds) squared.
inline constexpr double kEnergyFactor = 5.2270376e6;

}  // namespace halvard
