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

/// The error of a command whose ticket is older than the answers that are remembered.
inline constexpr std::string_view kForgottenCommand =
    "this command is too old to be told from a repeat, so it has no effect now, though an earlier "
    "try may have had";

inline constexpr std::string_view kUnknownCommand = "no command has had this id";

/// The error of `kSendLate` until ingest has read what the pulse holds. It is then given again.
inline constexpr std::string_view kStillLooking = "the source's stream is still being read";
inline constexpr std::string_view kMayRepeat = "its pulse already holds events of this source";

/// What a command's tables or events add to each wait for it. Sending them again sooner only holds
/// it up.
Duration carrying_time(const Command& command);

}  // namespace halvard
