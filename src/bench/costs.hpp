#pragma once

#include <map>
#include <string>

#include "bench/records.hpp"

namespace halvard::bench {

/// The labels under which a meter counts the benchmark's own clients.
inline constexpr const char* kGeneratorLabel = "generator";
inline constexpr const char* kViewersLabel = "viewers";

struct RoleCost {
  double processes = 0;
  double cores = 0;
  /// The highest sum on each host, added up; and the highest of any one process.
  double private_mb = 0;
  double largest_private_mb = 0;
};

struct Costs {
  std::map<std::string, RoleCost> roles;
  /// Of all roles but the clients.
  RoleCost cluster;
  /// By hop, such as `worker to node`.
  std::map<std::string, double> mb_per_s;
};

/// The mean use between two moments, over all hosts.
Costs measure_costs(const Records& records, int64_t begin_ns, int64_t end_ns);

}  // namespace halvard::bench
