#pragma once

// A drained host is given no work. Its log node and archiver go on running until it leaves the
// facility file, while others copy what they hold.

#include <functional>

#include "cluster/access/host_record.hpp"
#include "cluster/access/presence.hpp"
#include "ops/supervisor/supervisor_order.hpp"

namespace halvard::cluster {

/// The next record of the host whose `client.toml` this is, after an order that changes places.
/// Throws `Error` if it cannot be obeyed.
HostRecord record_after(const Cluster& cluster, const SupervisorOrder& order);

/// Has the hosts remember that these nodes are drained, or no longer are, wherever they move.
void record_node_drain(shell::RealEnv& env, const Cluster& cluster, std::vector<Address> nodes,
                       bool draining);

/// Is there while a node of this host is drained.
inline std::filesystem::path drain_marker(const Cluster& cluster, const Address& node) {
  return cluster.data / (flat_name(node) + ".drained");
}

/// Moves etcd members that share a host or rack apart, as far as they can be: one at a time, and
/// only while all three work.
void part_etcd(shell::RealEnv& env, const Cluster& cluster);

/// It first sees to it that etcd can do without the host.
void drain_host(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                bool draining);

/// Runs `env` until the host holds nothing that is needed. `progress` is told each new reason to
/// wait.
void await_drained(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                   const std::function<void(const std::string&)>& progress);

}  // namespace halvard::cluster
