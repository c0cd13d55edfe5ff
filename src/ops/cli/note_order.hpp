#pragma once

#include "pipeline/ingest/orders/unlisted_orders.hpp"
#include "platform/real_env.hpp"

namespace halvard::cli {

inline CommandReply send_and_wait(shell::RealEnv& env, const std::vector<Address>& ingests,
                                  Command command) {
  const auto commands = make_command_client(env, ingests);
  std::optional<CommandReply> reply;
  const Pending sending =
      commands->send(std::move(command), [&](CommandReply answer) { reply = std::move(answer); });
  while (!env.run_until([&] { return reply.has_value(); }, 1s)) {
  }
  return reply.value();
}

/// Adds an order that has a `listing` to an instrument's history, or returns false and says that
/// the archivers will.
inline bool note_order(shell::RealEnv& env, const std::vector<Address>& ingests,
                       const archive::Deletion& order) {
  const std::string error = send_and_wait(env, ingests, note_of(order)).error;
  if (!error.empty())
    fmt::print(stderr, "halvard: the history of orders will show this later: {}\n", error);
  return error.empty();
}

}  // namespace halvard::cli
