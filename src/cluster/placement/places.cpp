#include "cluster/placement/places.hpp"

#include <algorithm>
#include <optional>

#include "cluster/facility/archive_plan.hpp"
#include "cluster/placement/held_archives.hpp"
#include "cluster/placement/placement.hpp"

namespace halvard::cluster {
namespace {

/// A host that is listed twice takes twice as many.
std::vector<std::string> deal_hosts(const std::vector<std::string>& listed,
                                    std::vector<std::string> placed) {
  std::vector<size_t> uses(listed.size());
  const auto take_least_used = [&](const std::string& wanted) {
    std::optional<size_t> best;
    for (size_t entry = 0; entry < listed.size(); ++entry) {
      if (!wanted.empty() && listed[entry] != wanted) continue;
      if (!best || uses[entry] < uses[*best]) best = entry;
    }
    if (!best) return std::string();
    ++uses[*best];
    return listed[*best];
  };
  for (std::string& host : placed) {
    if (!host.empty()) host = take_least_used(host);
  }
  for (std::string& host : placed) {
    if (host.empty()) host = take_least_used({});
  }
  for (size_t entry = 0; entry < listed.size(); ++entry) {
    if (uses[entry] == 0) placed.push_back(listed[entry]);
  }
  return placed;
}

/// An archiver stays while its host is listed for archivers or for log nodes. If that leaves fewer
/// than the file asks for on its hosts for archivers, those get new ones.
void keep_archivers(Facility& facility, std::vector<std::string> placed, const Places& before) {
  const std::vector<Process> logs = facility.processes("log");
  const auto own = facility.hosts.find("archiver");
  const auto listed = own == facility.hosts.end() ? std::vector<std::string>() : own->second;
  const auto is_listed = [&](const std::string& host) {
    return std::ranges::count(listed, host) > 0;
  };
  const auto too_few = [&] {
    return !listed.empty() &&
           std::cmp_less(std::ranges::count_if(placed, is_listed), facility.archivers_asked);
  };
  const auto least_used = [&] {
    return std::ranges::min(listed, {}, [&](const std::string& host) {
      return std::ranges::count(placed, host) / std::ranges::count(listed, host);
    });
  };
  placed.resize(std::max<size_t>(placed.size(), count_archivers(facility)));
  // Those that have no log node of their own to follow are the first to get such a host.
  for (size_t turn = 0; turn < placed.size(); ++turn) {
    const size_t index = (turn + logs.size()) % placed.size();
    std::string& host = placed[index];
    if (is_listed(host) || std::ranges::count(facility.hosts.at("log"), host) > 0) continue;
    host = too_few() ? least_used() : logs[index % logs.size()].host;
  }
  while (too_few()) placed.push_back(least_used());
  std::set<std::string> with_disks(listed.begin(), listed.end());
  with_disks.insert(facility.hosts.at("log").begin(), facility.hosts.at("log").end());
  Places next{{"archiver", std::move(placed)}};
  follow_archives(before, with_disks, next);
  put_archivers(facility, next);
}

}  // namespace

Places places_of(const Facility& facility) {
  Places places;
  if (!facility.pool.empty()) {
    places = facility.hosts;
    places[kRing] = facility.ring;
    places[kDrained] = facility.drained;
    if (!facility.replaced.empty()) places[kReplacedHosts] = facility.replaced;
  }
  places.insert(facility.archive_notes.begin(), facility.archive_notes.end());
  if (!facility.drained_nodes.empty()) places[kDrainedNodes] = facility.drained_nodes;
  if (facility.has_two_copies) places[kTwoCopies];
  if (facility.piece_copies == pieces::kCopies) places[kThreeCopies];
  if (!facility.pool.empty()) return places;
  for (const std::string role : kRolesWithDisks) {
    if (!facility.hosts.contains(role == "archiver" ? "log" : role)) continue;
    for (const Process& process : facility.processes(role)) places[role].push_back(process.host);
  }
  return places;
}

void keep_places(Facility& facility, const Places& before) {
  keep_drained_nodes(facility, before);
  if (!facility.pool.empty()) return put_places(facility, next_places(facility, before));
  facility.has_two_copies = keeps_two_copies(facility, before);
  Places places = places_of(facility);
  std::erase_if(places, [](const auto& item) {
    return std::ranges::count(kRolesWithDisks, item.first) == 0;
  });
  for (auto& [role, hosts] : places) {
    const size_t count = hosts.size();
    if (before.contains(role)) hosts = before.at(role);
    if (role == "archiver") continue;
    hosts.resize(count);
    facility.hosts[role] = deal_hosts(facility.hosts[role], hosts);
  }
  if (places.contains("archiver")) keep_archivers(facility, places["archiver"], before);
}

void keep_drained_nodes(Facility& facility, const Places& before) {
  const auto found = before.find(kDrainedNodes);
  facility.drained_nodes = found == before.end() ? std::vector<Address>() : found->second;
  std::erase_if(facility.drained_nodes, [&](const Address& node) { return !facility.find(node); });
}

void put_archivers(Facility& facility, const Places& places) {
  facility.archiver_hosts = places.at("archiver");
  facility.archivers = static_cast<uint32_t>(facility.archiver_hosts.size());
  facility.archive_notes = archive_notes_in(places);
  check_ports(facility);
}

bool places_fit(Facility facility, const Places& places) {
  keep_places(facility, places);
  return places_of(facility) == places;
}

}  // namespace halvard::cluster
