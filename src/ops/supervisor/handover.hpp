#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Ends a host's processes so that no frame waits for a timeout, as it would if they all went at
/// once. Each role goes while all that its successor needs to take over is still there. Nothing
/// may restart them meanwhile.
class Handover {
 public:
  /// `leaving` are all the hosts that go at this time. `cluster` outlives it.
  Handover(shell::RealEnv& env, const Cluster& cluster, std::vector<std::string> leaving);

  bool done() const { return done_; }

 private:
  void end_stage(size_t stage);
  void await_stage(size_t stage, Instant began);
  std::vector<int> pids_of(size_t stage) const;

  shell::RealEnv& env_;
  const Cluster& cluster_;
  std::vector<std::string> leaving_;
  bool done_ = false;
  std::shared_ptr<void> passing_lead_;
  Pending step_;
};

}  // namespace halvard::cluster
