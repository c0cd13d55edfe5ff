#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace halvard::pieces {

struct SimulationOutcome {
  std::vector<std::string> violations;
  /// How often each fault fired, and each way around one was taken.
  std::map<std::string, uint64_t> seen;
};

/// Runs a `Site` of 5 to 12 hosts through ten seconds of overlapping faults, all drawn from the
/// seed, and heals it. A host loses its disks only once the cluster says that all is well.
SimulationOutcome simulate(uint64_t seed, bool trace = false);

}  // namespace halvard::pieces
