#pragma once

// Copies of the same data lie on neighbours in a ring of log nodes. So neighbours should be in
// different racks, and should stay neighbours.

#include <cstddef>
#include <span>
#include <vector>

namespace halvard::cluster {

/// Adds `joining` to `ring`, and moves a member only if that parts two of one rack. Members are
/// numbers, and `racks` has the rack of each number.
void mend_ring(std::vector<size_t>& ring, std::span<const size_t> joining,
               std::span<const size_t> racks);

}  // namespace halvard::cluster
