#pragma once

#include "model/instrument/instrument.hpp"
#include "serve/api/question.hpp"
#include "serve/http/http.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Answers a request for a page of a frame's readings. It reads them from their sources' streams,
/// so there may be any number. Throws a `Refusal`. `log` and `instrument` outlive the work.
Work read_window_readings(Env& env, log::Client& log, const Instrument& instrument, const Ask& ask,
                          const Request& request, Respond respond);

}  // namespace halvard::gateway
