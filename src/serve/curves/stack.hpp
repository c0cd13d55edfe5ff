#pragma once

// A scan's runs as one measurement. Each run's counts and exposure are worked out as for any curve
// and then added, so that neither time nor memory grows with the runs that are already in.

#include "serve/curves/curve_maker.hpp"

namespace halvard::gateway {

struct StackedCell {
  /// By how much the exposure may be off for the spectrum's shape, and the bin with the most of it.
  struct Unresolved {
    float sum = 0;
    float most = 0;
    uint32_t bin = 0;
  };

  double counts = 0;
  double exposure = 0;
  double counts_variance = 0;
  double exposure_variance = 0;
  double covariance = 0;
  /// Of the exposure. Doubts are bounds, so they are added as they are, and not in squares.
  double doubt = 0;
  Unresolved sharp;
  Unresolved hidden;
};

struct Stack {
  /// With all the runs' counts, divisors and pulses, and the first one's geometry.
  Counted detectors;
  /// The first run's, if there is an incident monitor.
  std::optional<Counted> spectrum;
  std::vector<StackedCell> cells;
  /// The first few of the runs' own, and how many more there were.
  std::vector<std::string> notes;
  size_t more_notes = 0;
  /// While every run has been left out, why the first was.
  std::string refusal;

  /// `run` has a sample of one run, and nothing else. It throws as `make_curve` does.
  void add(const Instrument& first, Ingredients& run, const FindAcceptance& find_acceptance,
           PixelNotes& pixel_notes);
};

}  // namespace halvard::gateway
