#pragma once

#include "system/storm.hpp"

namespace halvard::system {

/// The storm of `Crowd::kLasting`.
StormOutcome run_lasting_storm(uint64_t seed, Crowd crowd, uint32_t copies, bool trace);

}  // namespace halvard::system
