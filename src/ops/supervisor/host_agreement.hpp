#pragma once

#include <set>

#include "cluster/access/host_record.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

/// Keeps comparing a host's record with the others', for `halvard up`.
class HostAgreement {
 public:
  using Meet = std::function<void(const std::string& host, const HostRecord&)>;

  /// `meet` is given each record that comes.
  /// `adopt` is given a record whose places are to replace this host's.
  /// `learn` is given one that has news of former instruments.
  /// `cluster` outlives it, and may change.
  HostAgreement(shell::RealEnv& env, const Cluster& cluster, Meet meet,
                std::function<void(const HostRecord&)> adopt, Meet learn);

  /// Asks a few hosts the first time, and until a change is agreed. Otherwise it asks a few that
  /// differ, and one more in turn.
  void compare();
  /// Takes answers that came by another way.
  void hear(const HostRecords& records);
  /// Sends its record to every host at once.
  void announce_change();
  /// The part `kHostsPart`.
  Report report() const;
  /// Nobody goes by the word of a host that is outside the cluster.
  void set_outside(bool outside) { outside_ = outside; }

 private:
  HostRecord own_record() const;
  /// What is wrong between this host and one with that record, or nothing.
  std::string difference(const HostRecord& own, const HostRecord& other) const;
  bool lacks_former(const HostRecord& own, const HostRecord& other) const;
  void weigh_change(const HostRecord& own, const std::string& host, const HostRecord& other);

  shell::RealEnv& env_;
  const Cluster& cluster_;
  Meet meet_;
  std::function<void(const HostRecord&)> adopt_;
  Meet learn_;
  /// The hosts that are known to have the places `weighed_`.
  std::set<std::string> agreeing_;
  Places weighed_;
  bool first_ = true;
  bool outside_ = false;
  /// Those whose turn has not come yet.
  std::vector<std::string> unasked_;
  HostRecords differing_;
  std::shared_ptr<void> asking_;
  std::shared_ptr<void> announcing_;
  Pending saving_;
};

}  // namespace halvard::cluster
