#pragma once

#include <optional>

#include "cluster/access/cluster.hpp"
#include "formats/commands.hpp"
#include "model/instrument/joining.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "platform/real_env.hpp"

namespace halvard {

/// Gives a command straight to an instrument's ingest, and waits for the answer.
inline CommandReply send_command(const cluster::Cluster& cluster, const Instrument& instrument,
                                 const std::string& sender, Command command) {
  shell::RealEnv env(sender, cluster.network());
  const auto client = make_command_client(env, ingest_addresses(instrument));
  std::optional<CommandReply> answer;
  const Pending pending =
      client->send(std::move(command), [&](CommandReply reply) { answer = std::move(reply); });
  env.run_until([&] { return answer.has_value(); });
  return answer.value_or(CommandReply{.error = "no answer came", .in_doubt = true});
}

}  // namespace halvard
