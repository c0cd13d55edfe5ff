#pragma once

#include "platform/real_env.hpp"
#include "serve/api/question.hpp"
#include "serve/http/http.hpp"

namespace halvard::gateway {

/// Gives the bytes of an NXcanSAS file, or throws `Error`. It is called on one thread at a time.
using WriteCanSas = std::function<std::string(const Curve&)>;

/// A JSON list in ASCII, short enough for any client to take as a header.
std::string notes_header(std::vector<std::string> notes);

/// Answers a request for the curve of the histogram that its path ends in. It may throw a
/// `Refusal`.
Work download_curve(shell::RealEnv& env, const Instrument& instrument, const Ask& ask,
                    const WriteCanSas& write_cansas, const Request& request, Respond respond);

}  // namespace halvard::gateway
