#pragma once

// Whether a log node's disk holds this cluster's history, or an earlier part of it. A disk from a
// copy of the cluster that ran on by itself has the same streams, epochs and offsets, with other
// entries in them.

#include <functional>
#include <map>
#include <string>

#include "storage/log/chain.hpp"

namespace halvard::log {

/// How a view that was saved on a disk contradicts the stream's present chain. Empty if it does
/// not.
std::string contradiction(const View& saved, const Chain& present);

struct Continuity {
  /// The first one found. If there is one, nothing on the disk may be used.
  std::string contradiction;
  /// The disk is so old that the chains have dropped every segment that it ends in. It could be
  /// from any history, so what it keeps beside the log must go.
  bool unproven = false;
  /// The notes to start from. They have the present chains, so that the node serves no entry of a
  /// segment that could not be compared.
  std::map<std::string, Bytes> notes;
};

/// Compares the views in a disk's notes with the chains in etcd, one at a time, and waits for as
/// long as etcd is away. A stream that etcd does not know passes: only log nodes can put its chain
/// back.
class ContinuityCheck {
 public:
  /// `done` may destroy the check.
  ContinuityCheck(Env& env, std::map<std::string, Bytes> notes,
                  std::function<void(Continuity)> done);

 private:
  void ask_after(Duration pause);
  void compare(const MetaValue& stored);

  Env& env_;
  std::map<std::string, View> unchecked_;
  Continuity found_;
  std::function<void(Continuity)> done_;
  Pending step_;
};

}  // namespace halvard::log
