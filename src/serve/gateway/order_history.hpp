#pragma once

#include "formats/commands.hpp"
#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "serve/api/question.hpp"
#include "serve/http/http.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Answers a request for a page of the history of orders, newest first. It reads one entry of the
/// timing stream for each order. Throws a `Refusal`. `log` and `commands` outlive the work.
Work read_order_history(Env& env, log::Client& log, CommandClient& commands,
                        const Instrument& instrument, const Ask& ask, const Request& request,
                        Respond respond);

}  // namespace halvard::gateway
