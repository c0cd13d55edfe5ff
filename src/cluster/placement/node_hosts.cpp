#include "cluster/placement/node_hosts.hpp"

#include <set>
#include <tuple>

#include "cluster/placement/placement.hpp"
#include "model/instrument/names.hpp"
#include "storage/log/placement.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

struct StripeNodes {
  const Instrument* instrument = nullptr;
  std::vector<uint32_t> nodes;
  /// Its keepers'.
  std::vector<std::string> hosts;
};

std::vector<StripeNodes> stripes_of(const Facility& facility, const Places& places) {
  const log::Roster roster = ring_roster(facility, places);
  const std::vector<std::string>& logs = places.at("log");
  std::vector<StripeNodes> stripes;
  for (const Instrument& instrument : facility.instruments) {
    const std::vector<std::string>& hosts = places.at(address_in(instrument.name, "node"));
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      if (instrument.sources[source].kind != SourceKind::kDetector) continue;
      for (const auto& nodes : pieces::stripe_nodes(instrument, source, logs.size())) {
        const size_t first = *std::ranges::find(roster.ring, hosts[nodes.front()],
                                                [&](size_t log) { return logs[log]; });
        StripeNodes& stripe = stripes.emplace_back(StripeNodes{&instrument, nodes});
        for (const size_t log :
             pieces::keepers_from(first, roster, facility.number_of(instrument.name))) {
          stripe.hosts.push_back(logs[log]);
        }
      }
    }
  }
  return stripes;
}

}  // namespace

void deal_nodes_to_keepers(const Facility& facility, const Places& before, Places& places) {
  const std::vector<StripeNodes> stripes = stripes_of(facility, places);
  std::set<std::pair<const Instrument*, uint32_t>> placed;
  std::map<std::string, double> workers;
  const auto put = [&](const StripeNodes& stripe, uint32_t node, const std::string& host) {
    if (!placed.emplace(stripe.instrument, node).second) return;
    const ProcessCounts& counts = stripe.instrument->processes;
    places.at(address_in(stripe.instrument->name, "node"))[node] = host;
    workers[host] += static_cast<double>(counts.workers) / counts.nodes;
  };
  // The first node of a stripe decides its keepers, so it stays.
  for (const StripeNodes& stripe : stripes) put(stripe, stripe.nodes.front(), stripe.hosts.front());
  for (size_t i = 1, left = 1; std::exchange(left, 0) > 0; ++i) {
    for (const StripeNodes& stripe : stripes) {
      if (i >= stripe.nodes.size()) continue;
      ++left;
      const std::string key = address_in(stripe.instrument->name, "node");
      const std::vector<std::string>& hosts = places.at(key);
      const uint32_t node = stripe.nodes[i];
      const bool was_placed = before.contains(key) && node < before.at(key).size();
      // A node's first stand-in is the next of its stripe, round in a circle.
      const auto cost = [&](const std::string& host) {
        return std::tuple(host == hosts[stripe.nodes[i - 1]],
                          node == stripe.nodes.back() && host == stripe.hosts.front(),
                          !was_placed || host != before.at(key)[node], workers[host]);
      };
      put(stripe, node, std::ranges::min(stripe.hosts, {}, cost));
    }
  }
}

}  // namespace halvard::cluster
