#pragma once

#include "gateway/http.hpp"
#include "gateway/stage.hpp"

namespace halvard::gateway {

/// Answers an HTTP request for frames, which may wait for them. It may throw a `Refusal`.
Work poll_frames(Env& env, Stage& stage, const Request& request, const Respond& respond);

}  // namespace halvard::gateway
