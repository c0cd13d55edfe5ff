#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// Which log nodes and archivers keep each stream and each stripe.
log::Roster plan_roster(const Facility& facility);

}  // namespace halvard::cluster
