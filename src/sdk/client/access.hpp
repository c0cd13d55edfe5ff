#pragma once

#include <string>
#include <vector>

#include "cluster/access/gateway_urls.hpp"

namespace halvard::client {

/// How to reach an instrument's gateways.
struct Access {
  /// Such as `http://127.0.0.1:8400`, in the order in which they are tried.
  std::vector<std::string> urls;
  std::string token;
  /// For `https`: the certificate that the gateways' are signed by, as PEM text.
  std::string authority;
};

inline Access access_to(const cluster::Cluster& cluster, std::string_view instrument) {
  return {gateway_urls_for(cluster, cluster.facility.instrument(instrument)),
          cluster.credentials.token, cluster.credentials.authority};
}

}  // namespace halvard::client
