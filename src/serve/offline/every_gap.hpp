#pragma once

#include "serve/offline/run.hpp"

namespace halvard::offline {

/// Visits the last frame of each of the run's windows, as far as they are not lost.
void visit_last_frames(History& history, const Run& run,
                       const std::function<void(const Frame&)>& visit);

/// The totals list only each source's longest gaps. This has the others too, from the run's frames,
/// which outlast its events. They are in no order, and may overlap.
std::vector<RunGap> every_gap(History& history, const Run& run);

/// By sensor, exactly the pulses for which it had lost its value. The totals join some of them.
std::map<std::string, PulseRanges> every_sensor_gap(History& history, const Run& run,
                                                    size_t readings);

}  // namespace halvard::offline
