#pragma once

#include <vector>

#include "model/instrument/settings.hpp"

namespace halvard::gateway {

/// The pixels that were masked during some pulses.
struct Masked {
  /// For all of those pulses, so that they have no counts.
  std::vector<PixelRange> throughout;
  /// For only some, so that their counts are of fewer pulses than the other pixels'.
  std::vector<PixelRange> partly;
};

/// `in_force` is every version of the settings during those pulses.
Masked masked_under(const std::vector<const Settings*>& in_force);
/// The same for those pulses and some more, which had `mask`.
Masked with_mask(const Masked& before, const std::vector<PixelRange>& mask);

}  // namespace halvard::gateway
