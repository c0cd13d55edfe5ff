#pragma once

// What commands know of the log's recoveries, and how they give up a node for one.

#include <optional>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"
#include "storage/log/chain.hpp"

namespace halvard::cli {

/// Throws if etcd does not answer.
std::vector<log::Chain> read_chains(shell::RealEnv& env);

/// Returns false if the recovery that `chain` shows has ended, or does not depend on that node.
bool record_order(shell::RealEnv& env, const log::Chain& chain, const log::RecoveryOrder& order);

/// One instrument's recoveries that stand still, and depend on a log node that is not in the
/// facility file.
class StuckRecoveries {
 public:
  /// If there seem to be any, it watches them for some seconds. Without etcd it finds none, and
  /// `print` says so.
  StuckRecoveries(shell::RealEnv& env, const cluster::Cluster& cluster,
                  const std::string& instrument);

  bool any() const { return !chains_.empty(); }
  /// Why those nodes may not be lost, or nothing.
  std::string doubt() const;
  void print() const;
  /// Gives those nodes up, and waits until the streams are open.
  void give_up();

 private:
  /// Those that depend on such a node now, unless etcd does not answer.
  std::optional<std::vector<log::Chain>> current() const;
  /// Drops those that end, until none is left or the time is over.
  void watch(Duration limit);

  shell::RealEnv& env_;
  const cluster::Cluster& cluster_;
  std::vector<Address> known_logs_;
  std::string prefix_;
  std::vector<log::Chain> chains_;
  bool is_known_ = false;
};

}  // namespace halvard::cli
