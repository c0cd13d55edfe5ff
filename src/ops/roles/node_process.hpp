#pragma once

#include <memory>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// A node of the tree that also starts and restarts its workers, and obeys orders about them.
std::unique_ptr<Role> make_node_process(shell::RealEnv& env, const Cluster& cluster,
                                        const Process& node);

}  // namespace halvard::cluster
