#pragma once

// What a histogram's counts are divided by, where sources were not all live for the same pulses.

#include <set>

#include "formats/exposure.hpp"
#include "serve/api/fields.hpp"
#include "serve/api/view.hpp"

namespace halvard::gateway {

/// 0 where there is nothing to divide by.
struct Divisor {
  double seconds = 0;
  double charge_uah = 0;
  /// By source: each monitor's counts, scaled from its own live charge to this one.
  std::map<SourceIndex, double> monitors;
  /// As in `Live`: by what fraction a rate by the charge may be off, and one by each monitor.
  double beam_doubt = 0;
  std::map<SourceIndex, double> monitor_doubts;
  /// The monitors that saw none of its beam. Their 0 is not a count that others can be added to.
  std::set<SourceIndex> blind;
  /// Whether it is for a sum of sources that differ in their beam.
  bool unequal = false;

  /// Widens the doubts to those of one of the exposure's sources.
  void doubt(const Exposure& exposure, SourceIndex source);
  /// The greatest.
  double monitor_doubt() const;
  /// Puts `none` in place of each amount whose doubt is too great.
  void withhold(double none);
};

struct Divisors {
  /// For each bank's pixels or groups.
  std::vector<Divisor> banks;
  /// For a sum over banks. It is 0 if they differ in it, since no one number is then right.
  Divisor summed;
  /// Why the histogram cannot be normalised at all, if it is such a sum.
  std::string refusal;
};

std::vector<Divisor*> all_of(Divisors& divisors);

/// For a sum of these sources' counts.
Divisor divisor_of(const Instrument& instrument, const std::vector<SourceIndex>& summed,
                   const Exposure& exposure);

Divisors divisors_of(const Instrument& instrument, const std::vector<SourceIndex>& summed,
                     const Exposure& exposure);

Divisors divisors_of(const Instrument& instrument, const HistogramSpec& spec,
                     const Exposure& exposure);

/// Null if every detector and monitor was live throughout and has a rate, so that the
/// exposure is the divisor.
Json describe_divisors(const Instrument& instrument, const HistogramSpec& spec,
                       const Exposure& exposure);

/// For each bank if the histogram is divided by bank, or else just one. Empty without a
/// normalisation. Throws a `Refusal` if all are 0, or none is right.
std::vector<double> divisors_for(const Normalisation& normalisation, const Instrument& instrument,
                                 const HistogramSpec& spec, const Exposure& exposure);

}  // namespace halvard::gateway
