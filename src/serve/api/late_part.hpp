#pragma once

#include "formats/frame_commit.hpp"
#include "formats/late_part.hpp"
#include "model/instrument/instrument.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// Adds the late part to the run's description.
void describe_late(const Instrument& instrument, const RunSummary& run, const LatePart& part,
                   Json& described);

}  // namespace halvard::gateway
