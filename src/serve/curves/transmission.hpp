#pragma once

// A transmission divides by monitors' counts, and nothing unbiased can be divided by a few. So
// neighbouring bins of wavelength share one transmission until they have enough.

#include "serve/curves/ingredients.hpp"

namespace halvard::gateway {

/// The bins of the monitors' histograms from `begin` up to `end`.
struct Stretch {
  size_t begin = 0;
  size_t end = 0;

  double counts_of(const Counted& monitor) const;
  /// From 0 to 1: how much of a transmission's shape it may hide, where `incident` has counts.
  double coarseness(const Counted& incident, std::span<const double> edges) const;
};

/// They cover all bins, in order. The measurement has a `flux`. A monitor that has no counts in one
/// did not measure those wavelengths, since chance would hardly leave it without.
std::vector<Stretch> stretches_of(const Measurement& one, const MonitorPair& empty_beam);

}  // namespace halvard::gateway
