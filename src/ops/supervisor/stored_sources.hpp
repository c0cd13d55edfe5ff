#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/access/cluster.hpp"
#include "pipeline/ingest/state/state.hpp"

namespace halvard::cluster {

/// The newest state of each source that a stopped host's log nodes hold, by "SOURCE of INSTRUMENT".
/// It is nothing if no copy can be read. Other hosts may have a later one. This changes no file.
std::map<std::string, std::optional<ingest::StreamState>> stored_sources(const Cluster& cluster);

}  // namespace halvard::cluster
