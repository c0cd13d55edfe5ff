#pragma once

#include <cmath>
#include <utility>

#include "model/instrument/histogram.hpp"

namespace halvard {

/// That of a bin of groups, periods, columns or rows is the mean of the whole numbers that it
/// holds.
inline double bin_centre(Quantity quantity, double from, double to) {
  const bool numbered = first_number_of(quantity).has_value();
  return (numbered ? std::ceil(from) + std::ceil(to) - 1 : from + to) / 2;
}

/// The first bin whose centre is from `low` to `high`, and one past the last.
inline std::pair<uint32_t, uint32_t> bins_centred_in(const Axis& axis, double low, double high) {
  const std::vector<double> edges = bin_edges(axis);
  std::pair<uint32_t, uint32_t> bins;
  for (uint32_t bin = 0; bin < axis.bins; ++bin) {
    const double centre = bin_centre(axis.quantity, edges[bin], edges[bin + 1]);
    // Rounding must not put a centre beyond an end that names it.
    const double slack = 1e-6 * (edges[bin + 1] - edges[bin]);
    bins.first += centre + slack < low ? 1 : 0;
    bins.second += centre - slack <= high ? 1 : 0;
  }
  return bins;
}

}  // namespace halvard
