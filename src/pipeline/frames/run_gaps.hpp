#pragma once

#include "formats/frame_commit.hpp"

namespace halvard {

/// Brings a run's gaps and omissions up to date with one source's part in a frame. Each source's
/// windows come once and in order.
void list_gaps(RunSummary& run, const Frame& frame, SourceIndex source);

}  // namespace halvard
