#pragma once

#include <map>
#include <set>

#include "storage/archive/messages.hpp"

namespace halvard::cli {

/// The streams that each archiver has taken at any time during one deletion. Duty passes to those
/// that have made room, so each may be off duty just when it is done.
class Duties {
 public:
  /// The reply, with all those streams as `taken`.
  archive::DeleteReply add(const Address& archiver, archive::DeleteReply reply) {
    std::set<std::string>& all = streams_[archiver];
    all.insert(reply.taken.begin(), reply.taken.end());
    reply.taken.assign(all.begin(), all.end());
    return reply;
  }

 private:
  std::map<Address, std::set<std::string>> streams_;
};

}  // namespace halvard::cli
