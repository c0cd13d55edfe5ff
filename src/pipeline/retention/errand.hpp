#pragma once

#include <set>

#include "runtime/polls.hpp"
#include "storage/archive/messages.hpp"

namespace halvard::retention {

/// Gives orders to archivers until each has carried them out, has failed to, or is away. One that
/// fails keeps trying by itself, and one that is away learns of them from its partners.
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
  /// Each with the time at which it last answered.
  std::map<Address, Instant> awaited_;
  bool carried_out_ = false;
  Polls polls_;
  Pending round_;
};

}  // namespace halvard::retention
