#pragma once

#include <array>
#include <map>
#include <string>

#include "base/time.hpp"
#include "ops/bench/records.hpp"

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
  static constexpr size_t kStretches = 10;
  static constexpr Duration kLongEnough = 100s;

  std::map<std::string, RoleCost> roles;
  /// Of all roles but the clients.
  RoleCost cluster;
  /// By hop, such as `worker to node`.
  std::map<std::string, double> mb_per_s;
  /// In each tenth of a measurement of `kLongEnough`, the most that one process of a role had.
  std::map<std::string, std::array<double, kStretches>> memory_mb_over_time;
  std::map<std::string, std::array<double, kStretches>> disk_mb_over_time;
};

/// The mean use between two moments, over all hosts.
Costs measure_costs(const Records& records, int64_t begin_ns, int64_t end_ns);

}  // namespace halvard::bench
