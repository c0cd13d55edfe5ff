#pragma once

#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {

/// Keeps a command that has `proposals` from touching or holding up any other run, and may name its
/// run for it. Returns why it is refused, if it is. Only timing's writer knows the runs that it
/// would meet.
[[nodiscard]] std::optional<std::string> keep_to_own_runs(Command& command, double pulse_hz,
                                                          Pulse closed, const TimingState& state);

}  // namespace halvard::ingest
