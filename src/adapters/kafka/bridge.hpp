#pragma once

#include <atomic>
#include <cstdint>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/played.hpp"
#include "cluster/access/cluster.hpp"

namespace halvard::kafka {

/// Plays the instrument's sources from Kafka until `stop` is set, and prints a line of JSON for
/// each incident. Setting `give_up` ends the wait for every silent producer. Throws `Error` if it
/// cannot go on; another bridge then resumes exactly.
void run_bridge(const cluster::Cluster& cluster, const Played& played, const Config& config,
                bool skip_lost, const std::atomic<bool>& stop, std::atomic<bool>& give_up);

/// Publishes each complete frame's histograms as da00 until `stop` is set. Throws `Error`.
void run_publisher(const cluster::Cluster& cluster, const Instrument& instrument,
                   const Config& config, const std::atomic<bool>& stop);

}  // namespace halvard::kafka
