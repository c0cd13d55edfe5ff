#pragma once

#include "system/cluster.hpp"

namespace halvard::system {

/// Draws another length of window, a long flight time or a single root.
Cluster::Adjust vary(uint64_t seed);

/// Over the next `length`, does at random what a plain storm leaves out: commands at future pulses,
/// presets, rebinning and removing histograms, sources that sign off or are closed and then return,
/// draining nodes, and lost or damaged snapshots. It counts each kind in `done`.
void meddle(Cluster& cluster, Duration length, std::map<std::string, uint64_t>& done);

}  // namespace halvard::system
