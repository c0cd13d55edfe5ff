#pragma once

// An operator's changes to a running cluster. Each runs `env` until it is done, or throws `Error`.

#include <functional>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

struct Insistence;

struct Redeployment {
  std::string instrument;
  /// If empty, the workers start from the same path as before.
  std::filesystem::path program;
  /// With 0, one for every 8 nodes.
  uint32_t batch = 0;
};

/// Replaces every worker. A batch takes them from different nodes, and the next starts when they
/// are back at work. If one does not come back, it stops there and leaves the others as they are.
void redeploy(shell::RealEnv& env, const Cluster& cluster, const Redeployment& plan,
              const std::function<void(size_t done, size_t all)>& progress);

/// It refuses to drain the last node that works.
void drain(shell::RealEnv& env, const Cluster& cluster, const std::string& instrument,
           const std::vector<std::string>& nodes, bool draining);

/// Waits for the replacements of a host that has been reloaded. Returns a line for each edited
/// description that it has put in force.
std::string await_replacements(shell::RealEnv& env, const std::string& host,
                               const Insistence& insistence,
                               const std::function<void(size_t left)>& progress);

}  // namespace halvard::cluster
