#include "cluster/placement/node_hosts.hpp"

#include <set>
#include <tuple>

#include "cluster/facility/roster_plan.hpp"
#include "cluster/placement/own_hosts.hpp"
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
  /// What those would be in a new cluster.
  std::vector<std::string> usual_hosts;
};

/// Each keeps the second keeper that it had `before`, if that will still do.
std::vector<StripeNodes> stripes_of(const Facility& facility, const Places& before,
                                    const Places& places) {
  const log::Roster roster = ring_roster(facility, places);
  const std::vector<std::string>& logs = places.at("log");
  const auto log_on = [&](const std::string& host) {
    const auto found = std::ranges::find(roster.ring, host, [&](size_t log) { return logs[log]; });
    return found == roster.ring.end() ? std::nullopt : std::optional(*found);
  };
  std::vector<StripeNodes> stripes;
  for (const Instrument& instrument : facility.instruments) {
    const std::vector<std::string>& hosts = places.at(address_in(instrument.name, "node"));
    const auto seconds = before.find(second_keepers_of(instrument));
    const auto keepers = [&](uint32_t node, std::optional<size_t> second) {
      std::vector<std::string> found;
      for (const size_t log : pieces::keepers_from(log_on(hosts[node]).value(), roster,
                                                   facility.number_of(instrument.name), second)) {
        found.push_back(logs[log]);
      }
      return found;
    };
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      if (instrument.sources[source].kind != SourceKind::kDetector) continue;
      for (const auto& nodes :
           pieces::stripe_nodes(instrument, source, logs.size(), copies_in(places))) {
        const uint32_t first = nodes.front();
        const bool had = seconds != before.end() && first < seconds->second.size();
        stripes.push_back({&instrument, nodes,
                           keepers(first, had ? log_on(seconds->second[first]) : std::nullopt),
                           keepers(first, {})});
      }
    }
  }
  return stripes;
}

/// A stripe takes its usual second keeper only if that evens the archives' load out. Stripes that
/// begin with the same node go together.
void even_out_second_keepers(std::vector<StripeNodes>& stripes) {
  std::map<std::string, size_t> loads;
  std::map<std::pair<std::string, uint32_t>, std::vector<StripeNodes*>> by_node;
  for (StripeNodes& stripe : stripes) {
    for (const size_t keeper : {0, 1}) loads[stripe.hosts[keeper]] += stripe.nodes.size();
    by_node[{stripe.instrument->name, stripe.nodes.front()}].push_back(&stripe);
  }
  for (bool moved = true; std::exchange(moved, false);) {
    for (const auto& [node, group] : by_node) {
      size_t weight = 0;
      for (const StripeNodes* stripe : group) weight += stripe->nodes.size();
      size_t& present = loads[group.front()->hosts[1]];
      size_t& usual = loads[group.front()->usual_hosts[1]];
      if (present <= usual + weight) continue;
      present -= weight;
      usual += weight;
      for (StripeNodes* stripe : group) stripe->hosts = stripe->usual_hosts;
      moved = true;
    }
  }
}

void note_second_keepers(std::span<const StripeNodes> stripes, Places& places) {
  for (const StripeNodes& stripe : stripes) {
    const auto& nodes = places.at(address_in(stripe.instrument->name, "node"));
    const auto noted = places.try_emplace(second_keepers_of(*stripe.instrument), nodes).first;
    noted->second[stripe.nodes.front()] = stripe.hosts[1];
  }
}

}  // namespace

void deal_nodes_to_keepers(const Facility& facility, const Places& before, Places& places) {
  std::vector<StripeNodes> stripes = stripes_of(facility, before, places);
  even_out_second_keepers(stripes);
  // Where there is a host for each node, ports have room for a third copy. They still have once an
  // instrument is added, which should disturb no other.
  const size_t ring = places.at(kRing).size();
  const bool takes_third = !places.contains(kTwoCopies) || has_host_for_each_node(facility, ring);
  const bool keeps_third = before.contains(kTwoCopies) && before.contains(kRing) &&
                           before.at(kRing) == places.at(kRing) &&
                           ring > pieces::kStripesPerInstrument &&
                           has_host_for_each_node(facility, 2 * ring);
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
      const bool was_on_third = was_placed && before.at(key)[node] == stripe.hosts.back();
      const size_t keepers =
          takes_third || (keeps_third && was_on_third) ? pieces::kCopies : pieces::kQuorum;
      put(stripe, node, std::ranges::min(std::span(stripe.hosts).first(keepers), {}, cost));
    }
  }
  if (pieces::is_wide(ring_roster(facility, places))) note_second_keepers(stripes, places);
}

}  // namespace halvard::cluster
