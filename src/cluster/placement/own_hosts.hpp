#pragma once

// In a new cluster with a host for each node, no two stripes' nodes need meet on a host. A stripe's
// nodes run on its keepers, so this chooses keepers that no other stripe has.

#include <optional>
#include <span>
#include <vector>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

bool has_host_for_each_node(const Facility& facility, size_t hosts);

/// The nodes of one stripe.
struct NodeGroup {
  /// Its instrument's number.
  size_t family = 0;
  size_t nodes = 1;
  /// Places in the roster's `logs`. The second is chosen only for several nodes.
  std::optional<size_t> first_keeper;
  std::optional<size_t> second_keeper;
};

/// Chooses the keepers of as many groups as it can. Of equal log nodes it takes the first in
/// `order`. The roster is wide.
void choose_own_keepers(std::span<NodeGroup> groups, const log::Roster& ring,
                        std::span<const size_t> order);

}  // namespace halvard::cluster
