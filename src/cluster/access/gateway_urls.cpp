#include "cluster/access/gateway_urls.hpp"

#include "cluster/access/source_routes.hpp"
#include "cluster/facility/gateway_order.hpp"

namespace halvard::cluster {
namespace {

/// A gateway has the same port on any host.
std::string url_by_route(const std::string& url, const std::optional<shell::Route>& now) {
  return now ? url.substr(0, url.find("//") + 2) + now->host + url.substr(url.rfind(':')) : url;
}

}  // namespace

std::string first_gateway_url(const Cluster& cluster) {
  return url_by_route(cluster.gateway_urls().at(0),
                      ask_for_route(cluster, cluster.facility.addresses("gateway").at(0)));
}

std::vector<std::string> gateway_urls_for(const Cluster& cluster, const Instrument& instrument) {
  const std::vector<std::string> by_number = cluster.gateway_urls();
  std::vector<std::string> urls;
  for (const Process& gateway : gateways_for(cluster.facility, instrument)) {
    urls.push_back(by_number[gateway.index]);
  }
  return urls;
}

std::function<std::string(size_t)> gateway_finder(const Cluster& cluster,
                                                  const Instrument& instrument) {
  return [urls = gateway_urls_for(cluster, instrument),
          gateways = gateways_for(cluster.facility, instrument),
          route = cluster.network().route](size_t place) {
    return url_by_route(urls.at(place), route(gateways.at(place).address()));
  };
}

}  // namespace halvard::cluster
