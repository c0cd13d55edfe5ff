#pragma once

#include "formats/source_record.hpp"
#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// The sum's pulses that went by a sensor's value, though a reading that came too late for it may
/// be of them. `of_run` are its run's doubts, if those are known. Nothing means that it cannot
/// tell.
std::optional<SensorDoubts> unheeded_doubts(const Summed& summed,
                                            const std::optional<LateDoubts>& of_run);

}  // namespace halvard::gateway
