#pragma once

#include "gateway/feed.hpp"
#include "gateway/http.hpp"

namespace halvard::gateway {

/// Answers an HTTP request for frames, which may wait for them. It may throw a `Refusal`.
Work poll_frames(Env& env, Feed& feed, const Request& request, const Respond& respond);

}  // namespace halvard::gateway
