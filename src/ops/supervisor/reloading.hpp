#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

struct Reload {
  /// If not, only the cluster's own host, where it has one.
  bool all = false;
  /// The first pulse under edited descriptions, if not the next.
  std::optional<Pulse> at;
  /// Gets whole lines.
  std::function<void(const std::string&)> say;
};

/// Has hosts read their facility files again, in turns, and waits for their replacements. `load`
/// gives the cluster as it is then. Runs `env` until it is done, or throws `Error`.
void reload_hosts(shell::RealEnv& env, const std::function<Cluster()>& load, const Reload& reload);

}  // namespace halvard::cluster
