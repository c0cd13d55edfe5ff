#pragma once

#include "cluster/access/cluster.hpp"
#include "pipeline/exports/queue.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Runs each of an exporter's jobs as a child process, which ends with its handle or its parent.
exports::Queue::Start export_in_children(shell::RealEnv& env, const Cluster& cluster,
                                         const Process& exporter);

}  // namespace halvard::cluster
