#pragma once

// Which log nodes a live writer should use.

#include <vector>

#include "storage/log/peers.hpp"

namespace halvard::log {

/// The present boots of the three best nodes among `preferred` that are alive, or of two if there
/// are no more. Empty if there are not even two.
Quorum best_quorum(Peers& peers, const std::vector<Address>& preferred);

/// Where the copies of what `quorum` commits belong: its members, made up to three from `others`.
std::vector<Address> nodes_for(const Quorum& quorum, const std::vector<Address>& others);

}  // namespace halvard::log
