#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "ops/chaos/plan.hpp"

namespace halvard::chaos {

struct FaultRunOptions {
  /// If not empty, other instruments' processes are spared.
  std::string instrument;
  std::vector<std::string> roles = role_names();
  /// If not empty, only the processes with these names are struck.
  std::vector<std::string> names;
  std::vector<std::string> kinds = {"kill", "pause"};
  Duration interval = 5s;
  /// How long a fault other than a kill lasts. Faults overlap if it is longer than the interval.
  Duration length = 2s;
  /// No fault starts after this long, or beyond this count.
  std::optional<Duration> limit;
  std::optional<uint64_t> count;
  uint64_t seed = 0;
};

/// Strikes this host's processes, the first at once, and gives `on_fault` a JSON record of each
/// fault that fired. Returns their number when the last has ended, or on SIGINT, SIGTERM or SIGHUP.
uint64_t run_storm(const cluster::Cluster& cluster, const FaultRunOptions& options,
                   const std::function<void(const std::string&)>& on_fault);

}  // namespace halvard::chaos
