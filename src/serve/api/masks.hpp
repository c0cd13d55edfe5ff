#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/instrument/settings.hpp"

namespace halvard::gateway {

/// The pixels that were masked during some pulses.
struct Masked {
  /// For all of those pulses, so that they have no counts.
  std::vector<PixelRange> throughout;
  /// For only some, so that their counts are of fewer pulses than the other pixels'.
  std::vector<PixelRange> partly;
  /// The banks whose table of groups changed meanwhile.
  std::set<std::string> regrouped;
};

/// `in_force` is every version of the settings during those pulses.
Masked masked_under(const std::vector<const Settings*>& in_force);
/// The same for those pulses and some more, which had `mask`.
Masked with_mask(const Masked& before, const std::vector<PixelRange>& mask);

/// By bank, a hash of its table of groups, unless it has that of the first description.
using Groupings = std::map<std::string, uint64_t>;

Groupings groupings_in(const Settings& settings);
/// Adds the banks in which the two differ.
void note_regrouped(const Groupings& before, const Groupings& after, Masked& masked);

}  // namespace halvard::gateway
