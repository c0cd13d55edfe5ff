#pragma once

// The exposure of a histogram that adds up several sources' counts.

#include <algorithm>
#include <cmath>
#include <vector>

#include "formats/exposure.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {

/// The sources whose events the histogram counts.
inline std::vector<SourceIndex> sources_of(const Instrument& instrument,
                                           const HistogramSpec& spec) {
  const std::vector<uint32_t> covered = banks_of(instrument, spec);
  const auto is_covered = [&](uint32_t bank) { return std::ranges::binary_search(covered, bank); };
  std::vector<SourceIndex> sources;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const SourceSpec& from = instrument.sources[source];
    if (from.name == spec.monitor || std::ranges::any_of(from.banks, is_covered)) {
      sources.push_back(source);
    }
  }
  return sources;
}

/// Equal charges differ a little if they were summed in another order. NaN is like nothing.
inline bool same_amount(double one, double other) {
  constexpr double kRounding = 1e-9;
  return std::abs(one - other) <= kRounding * one;
}

/// The amount that each of them had, unless they differ.
template <class Amount>
std::optional<double> common_amount(const std::vector<SourceIndex>& sources,
                                    const Exposure& exposure, Amount amount_of) {
  std::optional<double> common;
  for (const SourceIndex source : sources) {
    const double amount = amount_of(exposure.of(source));
    if (common && !same_amount(*common, amount)) return std::nullopt;
    common = amount;
  }
  return common.value_or(0);
}

}  // namespace halvard
