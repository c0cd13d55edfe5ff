#pragma once

#include <string>
#include <vector>

#include "cluster/cluster.hpp"

namespace halvard::client {

/// How to reach a cluster's gateways.
struct Access {
  /// Such as `http://127.0.0.1:8400`.
  std::vector<std::string> urls;
  std::string token;
  /// For `https`: the certificate that the gateways' are signed by, as PEM text.
  std::string authority;
};

inline Access access_to(const cluster::Cluster& cluster) {
  return {cluster.gateway_urls(), cluster.credentials.token, cluster.credentials.authority};
}

}  // namespace halvard::client
