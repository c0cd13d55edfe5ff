#pragma once

#include "cluster/access/cluster.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

/// Says when the certificates that this host uses expire. It renews those that `halvard up` made.
class CertificateWatch {
 public:
  /// `cluster` outlives it, and may change.
  CertificateWatch(Env& env, const Cluster& cluster) : env_(env), cluster_(cluster) { look(); }

  void add_to(Report& report) const;

 private:
  void look();

  Env& env_;
  const Cluster& cluster_;
  std::vector<std::string> problems_;
  Duration least_left_{};
  Pending step_;
};

}  // namespace halvard::cluster
