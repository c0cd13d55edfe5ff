#pragma once

#include <functional>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// In the order of `gateways_for`.
std::vector<std::string> gateway_urls_for(const Cluster& cluster, const Instrument& instrument);

/// That of the first gateway, wherever it has been moved since the file was written. It blocks.
std::string first_gateway_url(const Cluster& cluster);

/// Tells where one of those is now, by its place among them, since a lost host's gateways move. It
/// is for a gateway that has not answered. It never blocks, so the news may take a few calls.
std::function<std::string(size_t)> gateway_finder(const Cluster& cluster,
                                                  const Instrument& instrument);

}  // namespace halvard::cluster
