#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "cluster/access/cluster.hpp"

namespace halvard::kafka {

/// Keeps asking the gateways whether the roots have room for another run's totals. It has a thread
/// of its own, since the bridge must never wait for a gateway.
class RoomWatch {
 public:
  /// `cluster` outlives it.
  RoomWatch(const cluster::Cluster& cluster, std::string instrument);

  /// Why no run may start, or nothing. While no gateway answers, the last answer stands.
  std::string no_start() const;

 private:
  void watch(const cluster::Cluster& cluster, const std::string& instrument,
             const std::stop_token& stop);

  mutable std::mutex mutex_;
  std::string no_start_;
  std::jthread thread_;
};

}  // namespace halvard::kafka
