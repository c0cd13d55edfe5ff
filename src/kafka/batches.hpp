#pragma once

#include <span>
#include <vector>

#include "instrument/instrument.hpp"
#include "kafka/assembler.hpp"
#include "source/batch.hpp"

namespace halvard::kafka {

/// What one source must send for these pulses, which it also closes. Whatever an earlier life has
/// saved, as `standing` tells, is left out.
std::vector<Batch> batches_for(const Instrument& instrument, SourceIndex source,
                               const Standing& standing, std::span<const ClosedPulse> pulses);

}  // namespace halvard::kafka
