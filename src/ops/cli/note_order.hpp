#pragma once

#include "cluster/access/cluster.hpp"
#include "formats/commands.hpp"
#include "ops/cli/user_name.hpp"
#include "pipeline/ingest/command_client.hpp"
#include "platform/real_env.hpp"

namespace halvard::cli {

/// Adds an order that the archivers carry out to an instrument's history, or says that it cannot.
inline void note_order(shell::RealEnv& env, const cluster::Cluster& cluster,
                       const Instrument& instrument, std::string noted, std::string detail,
                       RunId run = kNoRun) {
  const auto commands =
      make_command_client(env, cluster.facility.addresses("ingest", instrument.name));
  std::optional<CommandReply> reply;
  const Pending sending = commands->send({.kind = Command::Kind::kNote,
                                          .by = user_name(),
                                          .name = std::move(detail),
                                          .run = run,
                                          .noted = std::move(noted)},
                                         [&](CommandReply answer) { reply = std::move(answer); });
  while (!env.run_until([&] { return reply.has_value(); }, 1s)) {
  }
  if (!reply->error.empty()) {
    fmt::print(stderr, "halvard: the history of orders may not show this: {}\n", reply->error);
  }
}

}  // namespace halvard::cli
