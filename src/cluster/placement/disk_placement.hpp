#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// The log nodes, the archivers and their notes, the ring and the drained hosts of `next_places`.
///
/// Each host that is not drained has one log node in the ring, and an archiver. No number is ever
/// dropped, since stored records name log nodes by it. When a host leaves the list, its numbers go
/// to a host that joins it. If none does they go to a successor, outside the ring: there they
/// answer as empty disks, while their neighbours take on their data. A drained host is
/// given work again if fewer than three others are left.
Places place_disks(const Facility& facility, Places before);

}  // namespace halvard::cluster
