#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// How many archivers a first start has: those that the file asks for, and one beside each further
/// log node.
uint32_t count_archivers(const Facility& facility);

/// Fills in all that concerns archivers in a roster that has its seats, and adds the layouts of
/// former instruments.
///
/// A stream's archivers are beside its own three log nodes, so archiving costs no network, and on
/// different hosts. Its keepers are neighbours in the ring of log nodes. So of N hosts only N pairs
/// share any data, and two lost disks seldom lose anything.
void plan_archive(const Facility& facility, log::Roster& roster);

}  // namespace halvard::cluster
