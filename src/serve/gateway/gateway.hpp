#pragma once

#include <memory>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"
#include "serve/gateway/curve_download.hpp"

namespace halvard::gateway {

/// Serves the page and the API of docs/reference/api.md as gateway number `index`. Sockets and
/// summaries are handled on `env`'s thread, and each instrument's bins on a thread of its own, so
/// that no work on bins delays a summary. `cluster` outlives it. Throws `Error` if it cannot
/// listen.
std::unique_ptr<Role> make_gateway(shell::RealEnv& env, const cluster::Cluster& cluster,
                                   uint32_t index, WriteCanSas write_cansas);

}  // namespace halvard::gateway
