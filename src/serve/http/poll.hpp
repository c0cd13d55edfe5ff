#pragma once

#include "serve/http/http.hpp"
#include "serve/live/live_state.hpp"

namespace halvard::gateway {

/// Answers an HTTP request for frames, which may wait for them. It may throw a `Refusal`.
Work poll_frames(Env& env, LiveState& live, const Request& request, const Respond& respond);

}  // namespace halvard::gateway
