#pragma once

#include <optional>
#include <string>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// How many hosts of these places lose a log node or an archiver by this file.
size_t count_dropped_hosts(const Places& places, const Facility& file);

/// Why the cluster must not take this file now: it stops the disks of a host that may have the only
/// copies of saved events. Asks the hosts, and waits for them.
std::optional<std::string> objection_to_dropping(const Cluster& running, const Facility& file);

}  // namespace halvard::cluster
