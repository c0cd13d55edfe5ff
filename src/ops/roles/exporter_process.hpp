#pragma once

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Looks after an instrument's finished runs while it is on duty, and gives gateways their files.
std::unique_ptr<Role> make_exporter_process(shell::RealEnv& env, const Cluster& cluster,
                                            const Process& process);

}  // namespace halvard::cluster
