#pragma once

#include "pipeline/frames/frame_state.hpp"

namespace halvard::root {

/// Adds one source of sensors to a frame: its readings, those in force, and its sensors' gaps.
/// `frame.gaps` already has the source's. The cover is left with only what changes the frame state.
void add_readings(const Instrument& instrument, const FrameState& frame_state, Coverage& cover,
                  Frame& frame);

}  // namespace halvard::root
