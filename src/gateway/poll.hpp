#pragma once

#include "gateway/http.hpp"
#include "gateway/live_state.hpp"

namespace halvard::gateway {

/// Answers an HTTP request for frames, which may wait for them. It may throw a `Refusal`.
Work poll_frames(Env& env, LiveState& live, const Request& request, const Respond& respond);

}  // namespace halvard::gateway
