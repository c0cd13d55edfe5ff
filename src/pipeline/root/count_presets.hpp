#pragma once

#include "formats/frame_commit.hpp"
#include "model/instrument/instrument.hpp"
#include "pipeline/frames/run_totals.hpp"

namespace halvard::root {

/// Whether a run has the counts, or the relative error, at which it is to stop.
bool has_reached_preset(const Instrument& instrument, const RunSummary& run,
                        const RunTotals& totals);

}  // namespace halvard::root
