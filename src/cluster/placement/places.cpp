#include "cluster/placement/places.hpp"

#include <optional>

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

}  // namespace

Places places_of(const Facility& facility) {
  Places places;
  if (!facility.pool.empty()) {
    places = facility.hosts;
    places[kRing] = facility.ring;
    places[kDrained] = facility.drained;
    return places;
  }
  for (const char* role : kRolesWithDisks) {
    if (!facility.hosts.contains(role)) continue;
    std::vector<std::string>& hosts = places[role];
    for (const Process& process : facility.processes(role)) hosts.push_back(process.host);
    // The others follow their log nodes.
    if (role == std::string_view("archiver")) hosts.resize(facility.archivers_asked);
  }
  return places;
}

void keep_places(Facility& facility, const Places& before) {
  if (!facility.pool.empty()) return put_places(facility, next_places(facility, before));
  for (const auto& [role, hosts] : places_of(facility)) {
    std::vector<std::string> placed = before.contains(role) ? before.at(role) : hosts;
    placed.resize(hosts.size());
    facility.hosts[role] = deal_hosts(facility.hosts[role], std::move(placed));
  }
}

bool places_fit(Facility facility, const Places& places) {
  keep_places(facility, places);
  return places_of(facility) == places;
}

}  // namespace halvard::cluster
