#pragma once

#include "gateway/http.hpp"
#include "gateway/question.hpp"
#include "ingest/command_client.hpp"
#include "ingest/commands.hpp"
#include "instrument/instrument.hpp"
#include "log/client.hpp"

namespace halvard::gateway {

/// Answers a request for a page of the history of orders, newest first. It reads one entry of the
/// timing stream for each order. Throws a `Refusal`. `log` and `commands` outlive the work.
Work read_order_history(Env& env, log::Client& log, CommandClient& commands,
                        const Instrument& instrument, const Request& request, Respond respond);

}  // namespace halvard::gateway
