#pragma once

#include <vector>

#include "adapters/kafka/yield.hpp"
#include "formats/batch.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::kafka {

/// What a source other than timing must send for a step. Whatever an earlier life has saved of it,
/// as `standing` tells, is left out.
std::vector<Batch> batches_for(const Instrument& instrument, SourceIndex source,
                               const Standing& standing, const Step& step, const Yield& yield);

/// The same once timing has been restarted, so that the step's pulses take nothing more. Events are
/// tallied as left out, and each sensor's last reading goes to `next`.
std::optional<Batch> remainder_for(const Instrument& instrument, SourceIndex source,
                                   const Standing& standing, const Step& step, const Yield& yield,
                                   Pulse next);

/// What timing must send for the step's pulses from `begin` up to `end`.
std::vector<Batch> timing_batches(const Yield& yield, Pulse begin, Pulse end);

}  // namespace halvard::kafka
