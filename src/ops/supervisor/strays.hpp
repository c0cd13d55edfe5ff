#pragma once

#include <functional>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// Kills this host's processes that are no longer to run here. Returns whether there were any. A
/// node may restart its workers meanwhile, so it must then be called again.
bool kill_strays(const Cluster& cluster, const std::function<bool(const Process&)>& is_to_run);

}  // namespace halvard::cluster
