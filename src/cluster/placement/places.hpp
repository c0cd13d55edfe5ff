#pragma once

// A process that has a disk stays on its host for as long as the facility file lists that host for
// its role. So where it runs depends on the cluster's past as well as on the file.

#include <array>
#include <map>
#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

inline constexpr std::array<const char*, 3> kRolesWithDisks{"etcd", "log", "archiver"};

/// A key of `Places` beside the roles', if there are any such nodes.
inline constexpr const char* kDrainedNodes = "drained_nodes";

/// Those of the roles with disks, or all if the hosts are one list. None has a host if it names
/// none.
Places places_of(const Facility& facility);

/// If the hosts are one list, this takes `next_places`. Otherwise it leaves processes where they
/// were `before`, and gives each of the others the listed host that has the fewest of its role. It
/// rewrites the lists of etcd's and the log's hosts, to have one entry for each process and then
/// the spare hosts. Every host that starts from the same places ends with the same.
void keep_places(Facility& facility, const Places& before);

/// Takes those that the facility still has.
void keep_drained_nodes(Facility& facility, const Places& before);

/// Gives a table by role the archivers of these places.
void put_archivers(Facility& facility, const Places& places);

/// Whether `keep_places` would move nothing.
bool places_fit(Facility facility, const Places& places);

}  // namespace halvard::cluster
