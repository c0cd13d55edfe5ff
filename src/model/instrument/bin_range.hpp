#pragma once

#include <utility>

#include "model/instrument/histogram.hpp"

namespace halvard {

/// The first bin whose centre is from `low` to `high`, and one past the last.
inline std::pair<uint32_t, uint32_t> bins_centred_in(const Axis& axis, double low, double high) {
  const std::vector<double> edges = bin_edges(axis);
  std::pair<uint32_t, uint32_t> bins;
  for (uint32_t bin = 0; bin < axis.bins; ++bin) {
    const double centre = (edges[bin] + edges[bin + 1]) / 2;
    bins.first += centre < low ? 1 : 0;
    bins.second += centre <= high ? 1 : 0;
  }
  return bins;
}

}  // namespace halvard
