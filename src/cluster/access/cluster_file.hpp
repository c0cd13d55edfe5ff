#pragma once

#include <memory>
#include <mutex>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// Follows changes to a cluster's file, so that a process need not restart when hosts come and go.
/// Any thread may call it.
class ClusterFile {
 public:
  explicit ClusterFile(const Cluster& cluster)
      : written_(cluster.written), cluster_(std::make_shared<Cluster>(cluster)) {}

  /// The same pointer for as long as the file is unchanged, or cannot be read.
  std::shared_ptr<const Cluster> current();

 private:
  std::mutex mutex_;
  std::filesystem::file_time_type written_;
  std::shared_ptr<const Cluster> cluster_;
};

/// Each new link takes its token and authority from the file as it is then.
shell::Network network_following_credentials(const Cluster& cluster);

}  // namespace halvard::cluster
