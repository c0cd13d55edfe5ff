#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "ops/supervisor/election_pace.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// What an etcd member of this host is started with.
Duration election_timeout(const Cluster& cluster, const Process& member);

/// Restarts this host's etcd members with the timeouts that `ElectionPace` chooses, since etcd
/// cannot change its own while it runs.
class ElectionWatch {
 public:
  using Restart = std::function<void(const Address&)>;

  /// `own` are this host's processes. They and `cluster` outlive it, and may change.
  ElectionWatch(shell::RealEnv& env, const Cluster& cluster, const std::vector<Process>& own,
                Restart restart);

 private:
  struct Watched {
    ElectionPace pace;
    /// The term in its log, as of the last tick and as another thread has since found.
    uint64_t term = 0;
    std::shared_ptr<std::atomic<uint64_t>> found = std::make_shared<std::atomic<uint64_t>>();
    Pending looking;
  };

  void tick();
  void ask(size_t member);
  void judge(const Process& member);

  shell::RealEnv& env_;
  const Cluster& cluster_;
  const std::vector<Process>& own_;
  Restart restart_;
  /// By the member's index.
  std::map<size_t, Watched> watched_;
  /// The members that have said since the last tick that they have a leader.
  std::set<size_t> led_;
  std::vector<Pending> calls_;
  Pending tick_;
};

}  // namespace halvard::cluster
