#pragma once

#include "model/instrument/instrument.hpp"
#include "serve/api/question.hpp"
#include "serve/http/http.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Answers with a page of the readings of some pulses, from the sensors' own streams. It may throw
/// a `Refusal`. The references outlive the result.
Work read_sensor_logs(Env& env, log::Client& log, const Instrument& instrument, const Ask& ask,
                      const Request& request, Respond respond);

}  // namespace halvard::gateway
