#include "cluster/placement/placement.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>
#include <set>

#include "cluster/facility/gateway_order.hpp"
#include "cluster/facility/roster_plan.hpp"
#include "cluster/placement/disk_placement.hpp"
#include "cluster/placement/even_copies.hpp"
#include "cluster/placement/gateway_places.hpp"
#include "cluster/placement/held_archives.hpp"
#include "cluster/placement/node_hosts.hpp"
#include "cluster/placement/own_hosts.hpp"
#include "cluster/placement/parted_keepers.hpp"
#include "cluster/placement/places.hpp"
#include "cluster/placement/role_groups.hpp"
#include "cluster/placement/spread.hpp"
#include "model/instrument/names.hpp"
#include "model/shares/tree_plan.hpp"
#include "storage/log/placement.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

/// Workers stand for events. These are the loads of other roles, for each worker that they serve.
constexpr size_t kWorkerWeight = 400;
constexpr size_t kRootWeight = 20;
constexpr size_t kGatewayWeight = 6;
constexpr size_t kEtcdWeight = 1;

/// Where the first node of each of a source's stripes is, if there are so many nodes and log nodes.
std::vector<uint32_t> first_nodes(const Instrument& instrument, SourceIndex source, size_t nodes,
                                  size_t logs, uint32_t copies) {
  std::vector<uint32_t> firsts;
  for (const Share share : pieces::stripe_starts(instrument, source, logs, copies)) {
    const uint32_t worker =
        tree::home_worker(instrument, source, instrument.sources[source].shares, share);
    firsts.push_back(
        node_of_worker(worker, instrument.processes.workers, static_cast<uint32_t>(nodes)));
  }
  return firsts;
}

/// The hosts of the ring, in an order whose beginning, however long, is spread evenly around it.
/// Among equal hosts the first is chosen, and the copies of its data load its neighbours.
std::vector<std::string> scattered_hosts(const Places& places) {
  std::multimap<double, std::string> by_fraction;
  for (const Address& log : places.at(kRing)) {
    const double turns = static_cast<double>(by_fraction.size()) * std::numbers::phi;
    by_fraction.emplace(turns - std::floor(turns),
                        places.at("log").at(log::number_of(log).value_or(0)));
  }
  std::vector<std::string> hosts;
  for (const auto& [fraction, host] : by_fraction) {
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  }
  return hosts;
}

class Placer {
 public:
  Placer(const Facility& facility, Places before, bool two_copies)
      : facility_(facility), before_(std::move(before)), next_(place_disks(facility, before_)) {
    if (two_copies) next_[kTwoCopies];
    std::map<std::string, size_t> racks;
    for (const std::string& host : scattered_hosts(next_)) {
      numbers_[host] = names_.size();
      names_.push_back(host);
      rooms_.push_back({.rack = racks.emplace(facility.rack_of(host), racks.size()).first->second});
    }
    for (const Address& log : next_[kRing]) {
      ring_.push_back(numbers_.at(next_["log"].at(log::number_of(log).value_or(0))));
    }
    for (const Instrument& instrument : facility.instruments) {
      workers_ += instrument.processes.workers;
    }
  }

  Places place() && {
    std::vector<Unit> etcds = units_before("etcd", facility_.etcds, kEtcdWeight * workers_);
    place_shared("etcd", etcds);
    std::vector<Unit> gateways =
        units_before("gateway", facility_.gateways,
                     kGatewayWeight * workers_ * kOwnGateways / facility_.gateways);
    pair_gateways(gateways, etcds, ring_, rooms_);
    std::vector<HostRoom> trial = rooms_;
    spread_units(gateways, trial, Moves::kNever);
    part_gateways(gateways, ring_, rooms_);
    place_shared("gateway", gateways);
    place_roots(gateways);
    place_nodes();
    deal_nodes_to_keepers(facility_, before_, next_);
    place_mergers();
    part_mergers();
    return std::move(next_);
  }

 private:
  /// Nothing if it had none, or that host takes no more work.
  std::optional<size_t> host_before(const std::string& key, size_t index) {
    const std::vector<std::string>& hosts = before_[key];
    const auto found = index < hosts.size() ? numbers_.find(hosts[index]) : numbers_.end();
    return found == numbers_.end() ? std::nullopt : std::optional(found->second);
  }

  const std::string& name_of(const Unit& unit) const { return names_[unit.host.value_or(0)]; }

  auto site() const { return std::bind_front(host_site, std::cref(facility_)); }

  /// So many hosts, each the best next of `choices`.
  std::vector<std::string> best_of(const std::vector<std::string>& choices, size_t count) const {
    std::vector<std::string> hosts;
    std::vector<racks::Site> taken;
    while (hosts.size() < count) {
      taken.push_back(site()(hosts.emplace_back(*racks::best_next(choices, taken, site()))));
    }
    return hosts;
  }

  std::vector<Unit> units_before(const std::string& role, size_t count, size_t weight) {
    std::vector<Unit> units;
    for (size_t index = 0; index < count; ++index) {
      units.push_back({.weight = weight, .host = host_before(role, index)});
    }
    return units;
  }

  void place_shared(const std::string& role, std::span<Unit> units) {
    spread_units(units, rooms_, Moves::kNever);
    for (const Unit& unit : units) next_[role].push_back(name_of(unit));
  }

  /// With their ingests, and away from etcd: then few faults cost a takeover, and no takeover
  /// waits for an election.
  void place_roots(std::span<const Unit> gateways) {
    const auto hosts_of = [](const ProcessCounts& counts) {
      return std::max(counts.roots, std::min(counts.ingests, 2U));
    };
    std::vector<Unit> units;
    for (const Instrument& instrument : facility_.instruments) {
      const size_t family = facility_.number_of(instrument.name);
      const ProcessCounts& counts = instrument.processes;
      for (size_t index = 0; index < hosts_of(counts); ++index) {
        const char* role = index < counts.roots ? "root" : "ingest";
        const auto before = host_before(address_in(instrument.name, role), index);
        units.push_back({family, kRootWeight * counts.workers, before,
                         host_for_root(gateways, ring_, family, index, before)});
      }
    }
    for (const std::string& host : next_["etcd"]) rooms_[numbers_.at(host)].avoided = true;
    spread_units(units, rooms_, Moves::kIfBetter);
    for (HostRoom& room : rooms_) room.avoided = false;

    for (std::span rest(units); const Instrument& instrument : facility_.instruments) {
      const ProcessCounts& counts = instrument.processes;
      std::vector<std::string> hosts;
      for (const Unit& unit : rest.first(hosts_of(counts))) hosts.push_back(name_of(unit));
      next_[address_in(instrument.name, "ingest")] = best_of(hosts, counts.ingests);
      hosts.resize(counts.roots);
      next_[address_in(instrument.name, "root")] = std::move(hosts);
      rest = rest.subspan(hosts_of(counts));
    }
  }

  /// Adds a unit for the nodes of each stripe, and one for each node that is in none. A stripe
  /// keeps the host that its number had, since its archive is there. Returns each node's unit.
  std::vector<size_t> group_nodes(const Instrument& instrument, size_t family,
                                  std::vector<Unit>& units) {
    const ProcessCounts& counts = instrument.processes;
    const std::string key = address_in(instrument.name, "node");
    std::map<uint32_t, std::optional<size_t>> starts;
    std::map<uint32_t, SourceIndex> source_from;
    std::set<uint32_t> in_stripes;
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      if (instrument.sources[source].kind != SourceKind::kDetector) continue;
      const auto were = first_nodes(instrument, source, before_[key].size(), before_["log"].size(),
                                    copies_in(before_));
      for (size_t stripe = 0;
           const uint32_t node :
           first_nodes(instrument, source, counts.nodes, next_["log"].size(), copies_in(next_))) {
        source_from.emplace(node, source);
        starts.emplace(node, stripe < were.size() ? host_before(key, were[stripe]) : std::nullopt);
        ++stripe;
      }
      for (Share share; share.value < instrument.sources[source].shares; ++share) {
        in_stripes.insert(pieces::home_node(instrument, source, share));
      }
    }
    std::vector<size_t> unit_of;
    size_t stripe = 0;
    for (uint32_t node = 0; node < counts.nodes; ++node) {
      if (starts.contains(node)) {
        stripe = units.size();
        units.push_back({family, 0, starts[node]});
        stripes_of_[{family, source_from[node]}].push_back(stripe);
      } else if (!in_stripes.contains(node)) {
        units.push_back({family, 0, host_before(key, node)});
      }
      unit_of.push_back(in_stripes.contains(node) ? stripe : units.size() - 1);
    }
    for (uint32_t worker = 0; worker < counts.workers; ++worker) {
      units[unit_of[node_of_worker(worker, counts.workers, counts.nodes)]].weight += kWorkerWeight;
    }
    return unit_of;
  }

  /// The other two keepers of a stripe whose first is on `host`.
  std::vector<size_t> keeper_hosts(const log::Roster& ring, size_t instrument, size_t host) {
    const size_t first =
        ring.ring[static_cast<size_t>(std::ranges::find(ring_, host) - ring_.begin())];
    const auto keepers = pieces::keepers_from(first, ring, instrument);
    return {numbers_.at(next_["log"][keepers[1]]), numbers_.at(next_["log"][keepers[2]])};
  }

  /// Those of them that get its pieces.
  std::vector<size_t> copy_hosts(const log::Roster& ring, size_t instrument, size_t host) {
    std::vector<size_t> hosts = keeper_hosts(ring, instrument, host);
    hosts.resize(copies_in(next_) - 1);
    return hosts;
  }

  /// Chooses the stripes' keepers, and notes them as if they had been so before. Returns false, and
  /// does nothing, if no stripe has several nodes.
  bool give_own_hosts(std::span<Unit> units,
                      const std::map<std::string, std::vector<size_t>>& units_of,
                      const log::Roster& ring) {
    std::vector<NodeGroup> groups;
    for (const Unit& unit : units) groups.push_back({.family = unit.family, .nodes = 0});
    for (const size_t unit : units_of | std::views::values | std::views::join) ++groups[unit].nodes;
    if (std::ranges::max(groups, {}, &NodeGroup::nodes).nodes == 1) return false;
    const std::vector<std::string>& hosts = next_["log"];
    std::vector<size_t> order = ring.ring;
    std::ranges::sort(order, {}, [&](size_t log) {
      return std::pair(rooms_[numbers_.at(hosts[log])].load, numbers_.at(hosts[log]));
    });
    choose_own_keepers(groups, ring, order);
    for (const Instrument& instrument : facility_.instruments) {
      std::vector<std::string>& seconds = before_[second_keepers_of(instrument)];
      for (const size_t unit : units_of.at(address_in(instrument.name, "node"))) {
        const NodeGroup& group = groups[unit];
        if (group.first_keeper) units[unit].host = numbers_.at(hosts[*group.first_keeper]);
        seconds.push_back(group.second_keeper ? hosts[*group.second_keeper] : "");
      }
    }
    return true;
  }

  void suit_two_copies(std::span<Unit> units, const std::vector<bool>& movable,
                       const std::map<std::string, std::vector<size_t>>& units_of,
                       const log::Roster& ring) {
    std::map<std::pair<size_t, size_t>, std::vector<size_t>> known;
    const CopyHosts others = [&](size_t instrument, size_t host) {
      const auto [found, is_new] = known.try_emplace({instrument, host});
      if (is_new) found->second = keeper_hosts(ring, instrument, host);
      return found->second;
    };
    std::vector<size_t> nodes(units.size());
    for (const size_t unit : units_of | std::views::values | std::views::join) ++nodes[unit];
    // Every other node is beside the second keeper.
    std::vector<size_t> beside_second(units.size());
    for (size_t unit = 0; unit < units.size(); ++unit)
      beside_second[unit] = units[unit].weight * (nodes[unit] / 2) / nodes[unit];
    relieve_hot_hosts(units, movable, beside_second, names_.size(), others);
    const auto sources = stripes_of_ | std::views::values;
    part_keepers(units, movable, {sources.begin(), sources.end()}, others);
  }

  void place_nodes() {
    std::vector<Unit> units;
    std::map<std::string, std::vector<size_t>> units_of;
    for (const Instrument& instrument : facility_.instruments) {
      units_of[address_in(instrument.name, "node")] =
          group_nodes(instrument, facility_.number_of(instrument.name), units);
    }
    const log::Roster ring = ring_roster(facility_, next_);
    // Later, any archive would move with its stripe. Hosts of the last release agree to these
    // places, since they keep them too.
    const bool has_own_hosts = before_["log"].empty() && pieces::is_wide(ring) &&
                               has_host_for_each_node(facility_, names_.size()) &&
                               give_own_hosts(units, units_of, ring);
    std::vector<bool> is_new(units.size());
    for (size_t unit = 0; unit < units.size(); ++unit) is_new[unit] = !units[unit].host;
    // Only a change of hosts evens the load out, so that no instrument disturbs another.
    const bool other_hosts =
        !has_own_hosts && (before_[kRing] != next_[kRing] || before_["log"] != next_["log"]);
    std::vector<HostRoom> trial = rooms_;
    spread_units(units, trial, other_hosts ? Moves::kIfBetter : Moves::kNever);
    even_out_copies(units, is_new, trial,
                    std::bind_front(&Placer::copy_hosts, this, std::cref(ring)));
    if (next_.contains(kTwoCopies)) suit_two_copies(units, is_new, units_of, ring);
    spread_units(units, rooms_, Moves::kIfLessCrowded);
    for (const auto& [key, numbers] : units_of) {
      for (const size_t unit : numbers) next_[key].push_back(name_of(units[unit]));
    }
  }

  /// Each is on the host of one of its nodes: where it was, or else where there are fewest.
  void place_mergers() {
    std::map<std::string, size_t> mergers;
    for (const bool staying : {true, false}) {
      for (const Instrument& instrument : facility_.instruments) {
        const std::string key = address_in(instrument.name, "merger");
        std::vector<std::vector<std::string>> choices(instrument.processes.mergers);
        const std::vector<std::string>& nodes = next_[address_in(instrument.name, "node")];
        for (uint32_t node = 0; node < nodes.size() && !choices.empty(); ++node) {
          choices[tree::merger_of_node(instrument.processes, node)].push_back(nodes[node]);
        }
        std::vector<std::string>& placed = next_[key];
        placed.resize(choices.size());
        before_[key].resize(choices.size());
        for (size_t index = 0; index < choices.size(); ++index) {
          const std::string& was = before_[key][index];
          if (staying != (std::ranges::count(choices[index], was) > 0)) continue;
          std::vector<racks::Site> taken;
          for (const std::string& host : placed) {
            if (!host.empty()) taken.push_back(site()(host));
          }
          placed[index] =
              staying ? was : std::ranges::min(choices[index], {}, [&](const auto& host) {
                return std::tuple(racks::crowding(site()(host), taken), mergers[host],
                                  rooms_[numbers_.at(host)].load);
              });
          ++mergers[placed[index]];
        }
      }
    }
  }

  /// If it must, the last goes to the host of another merger's node. The nodes are parted already.
  void part_mergers() {
    for (const Instrument& instrument : facility_.instruments) {
      const std::vector<std::string>& nodes = next_[address_in(instrument.name, "node")];
      racks::part(next_[address_in(instrument.name, "merger")], {nodes.rbegin(), nodes.rend()},
                  site());
    }
  }

  const Facility& facility_;
  Places before_;
  Places next_;
  /// The hosts that are not drained.
  std::vector<std::string> names_;
  std::map<std::string, size_t> numbers_;
  std::vector<HostRoom> rooms_;
  /// Their numbers, in the order of the log nodes' ring.
  std::vector<size_t> ring_;
  /// By instrument and source, the units that are its stripes.
  std::map<std::pair<size_t, SourceIndex>, std::vector<size_t>> stripes_of_;
  size_t workers_ = 0;
};

}  // namespace

Places next_places(const Facility& facility, const Places& before) {
  return Placer(facility, before, keeps_two_copies(facility, before)).place();
}

bool keeps_two_copies(const Facility& facility, const Places& before) {
  // A table by role may have no places, however old its cluster is.
  const bool is_new = before.empty() && !facility.pool.empty();
  return facility.piece_copies == pieces::kQuorum && (is_new || before.contains(kTwoCopies));
}

Places with_two_copies(const Facility& facility) {
  Places places = places_of(facility);
  if (!facility.pool.empty()) places = Placer(facility, places, true).place();
  if (!facility.drained_nodes.empty()) places[kDrainedNodes] = facility.drained_nodes;
  places[kTwoCopies];
  return places;
}

std::optional<Places> with_etcd_parted(const Facility& facility) {
  const auto crowding = [&](const std::vector<std::string>& hosts) {
    std::vector<racks::Site> sites;
    racks::Crowding worst;
    for (const std::string& host : hosts) {
      const racks::Crowding own = racks::crowding(host_site(facility, host), sites);
      worst = {std::max(worst.on_host, own.on_host), std::max(worst.in_rack, own.in_rack)};
      sites.push_back(host_site(facility, host));
    }
    return worst;
  };
  for (size_t member = facility.etcds; member > 0 && !facility.pool.empty(); --member) {
    Places places = places_of(facility);
    places["etcd"][member - 1].clear();
    places = next_places(facility, places);
    if (crowding(places["etcd"]) >= crowding(facility.hosts.at("etcd"))) continue;
    if (!facility.drained_nodes.empty()) places[kDrainedNodes] = facility.drained_nodes;
    return places;
  }
  return std::nullopt;
}

log::Roster ring_roster(const Facility& facility, const Places& places) {
  log::Roster roster;
  for (uint32_t log = 0; log < places.at("log").size(); ++log) {
    roster.logs.push_back(process_name("log", log));
  }
  locate_logs(facility, places.at("log"), roster);
  for (const Address& log : places.at(kRing))
    roster.ring.push_back(log::number_of(log).value_or(0));
  return roster;
}

void put_places(Facility& facility, Places places) {
  facility.logs = static_cast<uint32_t>(places["log"].size());
  facility.archivers_asked = facility.archivers = static_cast<uint32_t>(places["archiver"].size());
  facility.ring = std::move(places[kRing]);
  facility.drained = std::move(places[kDrained]);
  facility.replaced = std::move(places[kReplacedHosts]);
  facility.has_two_copies = places.erase(kTwoCopies) > 0;
  places.erase(kThreeCopies);
  places.erase(kReplacedHosts);
  places.erase(kRing);
  places.erase(kDrained);
  places.erase(kDrainedNodes);
  facility.archive_notes = archive_notes_in(places);
  for (const auto& [key, notes] : facility.archive_notes) places.erase(key);
  facility.hosts = std::move(places);
  check_ports(facility);
}

}  // namespace halvard::cluster
