#pragma once

#include <deque>
#include <map>
#include <string>

#include "storage/log/chain.hpp"

namespace halvard::log {

/// A log node may have started on an old disk, and forgotten a quorum that it was in. So each boot
/// reads every stream's latest chain once. It can then tell whether a chain is as new as any that
/// it has served, and a survey without etcd can do with that word from all nodes but one.
class Bearings {
 public:
  explicit Bearings(Env& env) : env_(env) {}

  /// Reads that stream's chain in its turn, if it has not. A read that fails waits for the next
  /// call. Among more `nodes` the turns are longer, so that etcd's load stays the same.
  void take(const std::string& stream, size_t nodes);
  /// Whether `chain` is known to be no older than any from before this boot.
  bool cover(const Chain& chain) const;

 private:
  void read_next();

  Env& env_;
  Duration pause_{};
  std::deque<std::string> unread_;
  /// Of each chain, only what tells its age.
  std::map<std::string, Chain> read_;
  Pending step_;
};

}  // namespace halvard::log
