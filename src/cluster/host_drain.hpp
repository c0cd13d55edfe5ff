#pragma once

// A drained host is given no work. Its log node and archiver go on running until it leaves the
// facility file, while others copy what they hold.

#include <functional>

#include "cluster/host_record.hpp"

namespace halvard::cluster {

/// The next record of the host whose `client.toml` this is. Throws `Error` if `host` cannot be
/// drained.
HostRecord record_with_drained(const Cluster& cluster, const std::string& host, bool draining);

/// Gives the order to a host that answers.
void drain_host(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                bool draining);

/// Runs `env` until the host holds nothing that is needed. `progress` is told each new reason to
/// wait.
void await_drained(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                   const std::function<void(const std::string&)>& progress);

}  // namespace halvard::cluster
