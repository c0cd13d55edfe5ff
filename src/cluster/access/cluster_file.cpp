#include "cluster/access/cluster_file.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace halvard::cluster {

std::shared_ptr<const Cluster> ClusterFile::current() {
  const std::scoped_lock lock(mutex_);
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(cluster_->file, missing);
  if (!missing && written != std::exchange(written_, written)) {
    try {
      cluster_ = std::make_shared<Cluster>(load_cluster(cluster_->file));
    } catch (const Error& error) {
      spdlog::warn("keeping the earlier routes: {}", error.what());
    }
  }
  return cluster_;
}

shell::Network network_following_credentials(const Cluster& cluster) {
  shell::Network network = cluster.network();
  network.current_credentials = [file = std::make_shared<ClusterFile>(cluster)] {
    return file->current()->credentials;
  };
  return network;
}

}  // namespace halvard::cluster
