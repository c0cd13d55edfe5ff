#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "model/shares/stripe_layout.hpp"

namespace halvard::pieces {

struct SimulationOutcome {
  std::vector<std::string> violations;
  /// How often each fault fired, and each way around one was taken.
  std::map<std::string, uint64_t> seen;
};

struct SimulationOptions {
  uint32_t copies = kQuorum;
  /// Half the faults then strike both first keepers of a stripe, or a whole rack, and odd seeds
  /// have three racks.
  bool at_keepers = false;
  bool trace = false;
};

/// Runs a `Site` of 5 to 12 hosts through ten seconds of overlapping faults, all drawn from the
/// seed, and heals it. A host loses its disks only once the cluster says that all is well.
SimulationOutcome simulate(uint64_t seed, SimulationOptions options = {});

}  // namespace halvard::pieces
