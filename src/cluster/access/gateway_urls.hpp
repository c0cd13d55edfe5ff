#pragma once

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// In the order of `gateways_for`.
std::vector<std::string> gateway_urls_for(const Cluster& cluster, const Instrument& instrument);

}  // namespace halvard::cluster
