#include "cluster/access/gateway_urls.hpp"

#include "cluster/facility/gateway_order.hpp"

namespace halvard::cluster {

std::vector<std::string> gateway_urls_for(const Cluster& cluster, const Instrument& instrument) {
  const std::vector<std::string> by_number = cluster.gateway_urls();
  std::vector<std::string> urls;
  for (const Process& gateway : gateways_for(cluster.facility, instrument)) {
    urls.push_back(by_number[gateway.index]);
  }
  return urls;
}

}  // namespace halvard::cluster
