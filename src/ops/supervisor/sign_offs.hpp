#pragma once

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// For a stopped host whose data an earlier release wrote. Waits until the hosts' logs together
/// show that each of that release's sources has signed off, and tells other hosts meanwhile what
/// its own show. It changes no data. Throws `Error` if a source has not.
void await_sign_offs(const Cluster& cluster);

}  // namespace halvard::cluster
