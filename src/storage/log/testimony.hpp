#pragma once

// What the log's disks say of its history, when etcd has forgotten it. One disk's word is not
// enough, nor a quorum's: the stream may have moved on to other nodes.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "storage/log/chain.hpp"

namespace halvard::log {

/// To a log node, also one that has not yet taken its disk.
struct Inquiry {
  static constexpr MessageType kType = 0x0140;
  MSGPACK_DEFINE()
};

struct Testimony {
  static constexpr MessageType kType = 0x0141;
  /// By stream.
  std::map<std::string, View> views;
  std::vector<uint64_t> boots;
  MSGPACK_DEFINE(views, boots)
};

/// A claim changes no entry, and one disk may be alone in knowing of it. If etcd was refounded
/// without that disk, the claim is dropped: it must neither count against the disk, nor make its
/// chain pass for the newest.
View without_forgotten_claim(View saved, const Chain& present);

/// How a view that was saved on a disk contradicts the stream's present chain. Empty if it does
/// not.
std::string contradiction(const View& saved, const Chain& present);

struct Verdict {
  /// By stream, the newest view on the disks that agree.
  std::map<std::string, View> views;
  /// Disks that conflict with none outvoted, or that cannot be compared. If there are any, there
  /// are no `views`.
  std::set<Address> rivals;
};

/// Weighs every log node's testimony. Every node that hears the same comes to the same.
Verdict weigh(const std::map<Address, Testimony>& heard);

}  // namespace halvard::log
