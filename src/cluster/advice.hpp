#pragma once

#include <string>
#include <vector>

#include "cluster/facility.hpp"

namespace halvard::cluster {

/// What one host moves and stores, in bytes a second, when every instrument runs at the given rate.
/// A role's load is spread evenly over its processes, and traffic within a host is counted too.
struct HostLoad {
  uint32_t processes = 0;
  double network_in = 0;
  double network_out = 0;
  double log_writes = 0;
  double archive_writes = 0;
};

std::map<std::string, HostLoad> estimate_load(const Facility& facility, double events_per_second);

/// Sentences about placements that are allowed, but that one failed host would stop.
std::vector<std::string> placement_warnings(const Facility& facility);

/// The text of a first facility file. With hosts, it spreads the roles over them.
std::string starter_file(const std::vector<std::string>& hosts);

}  // namespace halvard::cluster
