#pragma once

#include "adapters/nexus/contents.hpp"
#include "cluster/access/cluster.hpp"

namespace halvard::nexus {

/// The instrument with the changes that were made to its description since its first, but without
/// their tables. If no gateway tells them, as to a token that may only send, it is as in the
/// `client.toml`.
Instrument present_instrument(const cluster::Cluster& cluster, const std::string& name,
                              const Note& note);

}  // namespace halvard::nexus
