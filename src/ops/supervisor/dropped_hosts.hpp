#pragma once

#include <optional>
#include <string>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// Why the cluster must not take this file now: it stops the disks of a host that may have the only
/// copies of saved events. Asks the hosts, and waits for them.
std::optional<std::string> objection_to_dropping(const Cluster& running, const Facility& file);

}  // namespace halvard::cluster
