#pragma once

#include "cluster/placement/even_copies.hpp"

namespace halvard::cluster {

/// A host that keeps two stripes of one bank takes in both when that bank is hot. So this swaps the
/// hosts of `movable` units, of one family and weight, until no swap parts a source's stripes any
/// better. That leaves every host's load as it was. `sources` has each one's units, and
/// `other_keepers` gives a stripe's second and third.
void part_keepers(std::span<Unit> units, const std::vector<bool>& movable,
                  const std::vector<std::vector<size_t>>& sources, const CopyHosts& other_keepers);

}  // namespace halvard::cluster
