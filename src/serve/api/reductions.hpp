#pragma once

// Reductions as docs/reference/api.md has them.

#include "formats/frame_commit.hpp"
#include "formats/reduction.hpp"
#include "model/instrument/instrument.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

struct ReductionCommand {
  /// The id of the reduction that goes, or 0.
  HistogramId replaces = 0;
  /// Without it, that one is only removed.
  std::optional<Reduction> reduction;
  /// An encoded `ReductionOrder`.
  Bytes order;
};

/// `pulses` and `doubts` are the run's. Throws a `Refusal`.
ReductionCommand parse_reduction(const Instrument& instrument, PulseRange pulses, const Json& json,
                                 const LateDoubts& doubts = {});

Json describe(const Instrument& instrument, const RunSummary& run, const Reduction& reduction);

}  // namespace halvard::gateway
