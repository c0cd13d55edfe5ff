#pragma once

#include <memory>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Starts the role of any process but an etcd member. `env` and `cluster` outlive it.
std::unique_ptr<Role> make_role(shell::RealEnv& env, const Cluster& cluster,
                                const Process& process);

/// Is the process with this address, until it is asked to end. Throws `Error` if it cannot be.
void serve(const Cluster& cluster, const Address& address);

}  // namespace halvard::cluster
