#pragma once

#include <map>
#include <string>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// A digest of all that a process reads when it starts. When it changes, the process is replaced.
class StartDigests {
 public:
  explicit StartDigests(const Cluster& cluster);
  uint32_t of(const Process& process) const;

 private:
  const Cluster& cluster_;
  std::string common_;
  std::map<std::string, std::string> instruments_;
};

}  // namespace halvard::cluster
