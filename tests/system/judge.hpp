#pragma once

#include "formats/commands.hpp"
#include "formats/frame_commit.hpp"
#include "system/script.hpp"

namespace halvard::system {

struct Seen {
  Commit commit;
  CommitBody body;
};

/// A command that was answered with success.
struct Order {
  Command command;
  CommandReply reply;
};

/// Checks a whole frame stream against what the sources sent and what commands were told, bin by
/// bin, with binning of its own. Returns the broken promises.
std::vector<std::string> judge(const Script& script, const std::vector<Order>& orders,
                               const std::vector<Seen>& stream);

}  // namespace halvard::system
