#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// Which log nodes and archivers keep each stream and each stripe.
log::Roster plan_roster(const Facility& facility);

/// Sets the roster's `racks` and `machines`, from each log node's host.
void locate_logs(const Facility& facility, const std::vector<std::string>& hosts,
                 log::Roster& roster);

/// As `pieces::Layout::copies`.
uint32_t copies_in_force(const Facility& facility);

/// A key of `Places`, on many hosts. For each of the instrument's nodes, it has the host of the
/// second keeper of the stripe that begins with that node, or else the node's own host.
std::string second_keepers_of(const Instrument& instrument);

}  // namespace halvard::cluster
