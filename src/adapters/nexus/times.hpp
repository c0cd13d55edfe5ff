#pragma once

#include "adapters/nexus/hdf5.hpp"

namespace halvard::nexus {

/// Stands for a time that is not a number, or lies outside the years 1970 to 2200.
inline constexpr int64_t kBadTime = -1;

/// Nanoseconds since 1970. They count from the dataset's `offset` or `start`, or else from the
/// entry's `start_time` unless they are large enough to count from 1970.
std::vector<int64_t> read_times(const Node& dataset, double unit_ns, const Node& entry);
/// From its `units`, or else by Mantid's rule: integers are nanoseconds, and others seconds.
double time_unit_of(const Node& dataset);

}  // namespace halvard::nexus
