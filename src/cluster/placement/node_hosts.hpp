#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// In `places`, each stripe's nodes are on its first keeper's host. This deals them over the hosts
/// of the keepers that get its pieces, so that a node's stand-ins fail apart from it, and have its
/// pieces at hand. Where there is a choice, a node stays where it was `before`, or else goes where
/// there are fewest workers.
void deal_nodes_to_keepers(const Facility& facility, const Places& before, Places& places);

}  // namespace halvard::cluster
