#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// What one host moves and stores, in bytes a second. Traffic within a host is not counted.
struct HostLoad {
  uint32_t processes = 0;
  double network_in = 0;
  double network_out = 0;
  double log_writes = 0;
  double archive_writes = 0;
};

/// With every instrument at that rate, spread evenly over its shares, and with no viewers or
/// faults.
std::map<std::string, HostLoad> estimate_load(const Facility& facility, double events_per_second);

}  // namespace halvard::cluster
