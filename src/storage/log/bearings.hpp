#pragma once

#include <map>
#include <optional>
#include <string>

#include "storage/log/chain.hpp"

namespace halvard::log {

/// A log node may have started on an old disk, and forgotten a quorum that it was in. So each boot
/// lists the latest chains once. It can then tell whether a chain is as new as any that it has
/// served, and a survey without etcd can do with that word from all nodes but one.
class Bearings {
 public:
  explicit Bearings(Env& env) : env_(env) {}

  /// Lists the chains, if it has not. A listing that fails waits for the next call.
  void take();
  /// For each chain that etcd has later. One that it had lost may have been put back.
  void note(const Chain& chain);
  /// Whether `chain` is known to be no older than any from before this boot.
  bool cover(const Chain& chain) const;

 private:
  Env& env_;
  /// Of each chain, only what tells its age.
  std::optional<std::map<std::string, Chain>> listed_;
  Pending listing_;
};

}  // namespace halvard::log
