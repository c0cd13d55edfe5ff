#pragma once

// Every gateway answers for every instrument. But each instrument has two gateways of its own,
// which always read its bins, and which its viewers try first. Gateways 0 and 1 are those of the
// first two instruments, 2 and 3 those of the next two, and so on round.

#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

inline constexpr size_t kOwnGateways = 2;

/// All gateways, the instrument's own first. Those two are in different racks if any are.
std::vector<Process> gateways_for(const Facility& facility, const Instrument& instrument);
std::vector<Process> own_gateways(const Facility& facility, const Instrument& instrument);
bool is_own_gateway(const Facility& facility, const Instrument& instrument, uint32_t gateway);

}  // namespace halvard::cluster
