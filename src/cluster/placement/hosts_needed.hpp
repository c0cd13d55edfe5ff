#pragma once

#include <string_view>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

struct HostSize {
  double cores = 8;
  /// Both are in a second. The network's is each way.
  double network_bytes = 10e9 / 8;
  double disk_bytes = 500e6;
};

struct HostsNeeded {
  size_t hosts = 0;
  /// `cores`, `network` or `disk`. It is empty if fewer hosts would do but for the three copies.
  std::string_view scarce;
  /// What the whole facility uses.
  HostSize used;
};

/// So many hosts are at most half used while one is away, with every instrument at that rate.
HostsNeeded hosts_needed(const Facility& facility, double events_per_second, const HostSize& size);

}  // namespace halvard::cluster
