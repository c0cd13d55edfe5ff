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
  /// As `cluster::gateway_finder`. Without it, gateways do not move.
  std::function<std::string(size_t)> finder = nullptr;

  /// Brings the address of a gateway that has not answered up to date.
  const std::string& find_again(size_t gateway) {
    if (finder) urls[gateway] = finder(gateway);
    return urls[gateway];
  }
};

inline Access access_to(const cluster::Cluster& cluster, std::string_view instrument) {
  const Instrument& described = cluster.facility.instrument(instrument);
  return {gateway_urls_for(cluster, described), cluster.credentials.token,
          cluster.credentials.authority, gateway_finder(cluster, described)};
}

}  // namespace halvard::client
