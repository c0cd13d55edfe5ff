#pragma once

#include "formats/frame_commit.hpp"

namespace halvard {

/// Those of the pulses that are the run's.
PulseRange part_in(const RunPlan& plan, PulseRange pulses);

/// Past `most` ranges, the two that are nearest each other become one.
void list_range(PulseRanges& ranges, PulseRange more, ptrdiff_t most = kMaxListedGaps);

/// Brings a run's gaps and omissions up to date with one source's part in a frame. Each source's
/// windows come once and in order. Of more than `most`, the shortest go.
void list_gaps(RunSummary& run, const Frame& frame, SourceIndex source,
               ptrdiff_t most = kMaxListedGaps);

/// The same for each sensor's own gaps. A frame may be given more than once.
void list_sensor_gaps(RunSummary& run, const Frame& frame, ptrdiff_t most = kMaxListedGaps);

/// The same for the pulses that were paused or gated. Each window comes once.
void list_holds(RunSummary& run, const Window& window);

/// Adds what one source's sensors came to in a window.
void add_sensor_sums(RunSummary& run, const SensorSums& sums);

/// The same for pulses that a source is written off for without a frame.
void list_gap(RunSummary& run, const RunGap& gap);

}  // namespace halvard
