#pragma once

#include "system/storm.hpp"

namespace halvard::system {

/// The storm of `Crowd::kRacks`.
StormOutcome run_rack_storm(uint64_t seed, uint32_t copies, bool trace);

}  // namespace halvard::system
