#pragma once

#include "model/instrument/instrument.hpp"
#include "runtime/env.hpp"
#include "serve/api/question.hpp"
#include "serve/http/http.hpp"

namespace halvard::gateway {

/// Answers with the file of the run that the path ends in, from whichever exporter can read it.
/// Its last bytes are sent only if the whole has the checksum that the run's record gives.
Work download_run_file(Env& env, const Instrument& instrument, const Ask& ask,
                       const Request& request, Respond respond);

}  // namespace halvard::gateway
