#pragma once

#include "pipeline/frames/follower.hpp"

namespace halvard {

/// Follows an instrument's frames, and saves a checkpoint twice a second, until the result is
/// dropped.
std::shared_ptr<void> keep_checkpointing(Env& env, log::Client& log, blobs::Client& blobs,
                                         const Instrument& instrument);

}  // namespace halvard
