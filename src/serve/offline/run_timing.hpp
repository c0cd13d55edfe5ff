#pragma once

#include "serve/offline/run.hpp"

namespace halvard::offline {

/// Fills in the windows and settings of a run that has its totals. Pulses whose windows or settings
/// are written off go to `summary.lost`. Returns false if the timing stream ends too soon.
[[nodiscard]] bool load_timing(History& history, Run& run);

}  // namespace halvard::offline
