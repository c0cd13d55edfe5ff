#pragma once

// etcd's own election takes the highest term, which may be that of a history that a restore has
// undone. So etcd keeps a list of its members' starts, and each disk has a copy that can be
// compared before any member runs.

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

/// The random number that the member left on its disk at its last start, or nothing.
std::string last_start_of(const Cluster& cluster, const Process& member);
std::filesystem::path last_start_file(const Cluster& cluster, const Process& member);

/// Empty if the disk has none yet.
EtcdStarts saved_starts(const Cluster& cluster, const Process& member);
void forget_starts(const Cluster& cluster, const Process& member);

/// Whether one history continues the other, as far as is known.
bool are_one_history(const EtcdStarts& one, const EtcdStarts& other);

/// Adds the starts of this host's members to the list, and copies it to their disks.
class EtcdStartKeeper {
 public:
  /// `cluster` outlives it, and may change.
  EtcdStartKeeper(shell::RealEnv& env, const Cluster& cluster);

 private:
  void next();
  void on_listed(const Process& member, const std::string& start, const MetaValue& stored);

  shell::RealEnv& env_;
  const Cluster& cluster_;
  std::vector<Process> due_;
  /// Whether a member of this round has a start that its disk does not list yet.
  bool behind_ = true;
  Pending step_;
};

}  // namespace halvard::cluster
