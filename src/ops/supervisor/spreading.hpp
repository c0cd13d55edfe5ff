#pragma once

// Hosts come to the same places by themselves within seconds. A command that has changed the places
// carries them round instead, so that whatever follows it finds the change made everywhere.

#include <set>
#include <string>
#include <vector>

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

/// How long a command waits for a host that is known to be there.
inline constexpr Duration kHostPatience = 30s;

struct Spreading {
  /// The hosts that have taken other places.
  std::set<std::string> moved;
  /// Those of the cluster that answer, and keep places unlike the prevailing ones.
  std::set<std::string> differing;
};

/// Hands the prevailing record of these hosts to those that lack it, until none changes its own.
Spreading spread_places(const Cluster& cluster, const std::vector<std::string>& hosts);

}  // namespace halvard::cluster
