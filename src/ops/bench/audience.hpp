#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>

#include "cluster/access/cluster.hpp"

namespace halvard::bench {

/// Watches an instrument as many people would, with varied views. One viewer in 10 is slow, and one
/// in 25 gets stuck. It records every frame and its arrival at each viewer, until the first run
/// that it sees has been audited or a SIGINT or SIGTERM comes. `on_ready` is called once all are
/// connected. Throws `Error` if the gateways refuse them.
void record_audience(const cluster::Cluster& cluster, const Instrument& instrument, size_t viewers,
                     const std::filesystem::path& file, const std::function<void()>& on_ready);

}  // namespace halvard::bench
