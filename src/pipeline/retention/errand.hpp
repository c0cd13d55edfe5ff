#pragma once

#include <set>

#include "runtime/polls.hpp"
#include "storage/archive/messages.hpp"

namespace halvard::retention {

/// Gives orders to archivers until each has carried them out, or is away. Those learn of them from
/// their partners.
class Errand {
 public:
  /// `done` is told whether any has carried them out, and may destroy this.
  Errand(Env& env, const std::vector<Address>& archivers, const archive::DeleteRequest& request,
         std::function<void(bool)> done);

 private:
  void take_round();

  Env& env_;
  Packet request_;
  std::function<void(bool)> done_;
  /// Each with the time at which it last seemed to get on.
  std::map<Address, Instant> awaited_;
  bool carried_out_ = false;
  Polls polls_;
  Pending round_;
};

}  // namespace halvard::retention
