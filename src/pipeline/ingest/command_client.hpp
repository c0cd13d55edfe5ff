#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "formats/commands.hpp"
#include "runtime/env.hpp"

namespace halvard {

/// Gets commands to whichever ingest can record them, trying for a few seconds.
class CommandClient {
 public:
  virtual ~CommandClient() = default;
  /// Gives the command an id and a ticket if it has none.
  virtual Pending send(Command command, std::function<void(CommandReply)> done) = 0;
};

std::unique_ptr<CommandClient> make_command_client(Env& env, std::vector<Address> ingests);

}  // namespace halvard
