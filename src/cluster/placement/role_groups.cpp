#include "cluster/placement/role_groups.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "model/instrument/names.hpp"
#include "storage/log/placement.hpp"

namespace halvard::cluster {
namespace {

std::string list_key(const Process& process) {
  return process.instrument.empty() ? process.role : address_in(process.instrument, process.role);
}

/// Those on which this process could run.
std::vector<std::string> declared_hosts(const Facility& facility, const Process& process) {
  if (facility.pool.empty()) {
    const auto own = facility.hosts.find(list_key(process));
    return own == facility.hosts.end() ? facility.hosts.at(process.role) : own->second;
  }
  std::vector<std::string> hosts = facility.pool;
  for (const std::string& host : facility.drained) std::erase(hosts, host);
  return hosts;
}

const char* cure_for(const Facility& facility, const Process& process) {
  if (facility.pool.empty() && process.role == "etcd") {
    return "Take one of those hosts out of etcd's list, and run `halvard reload --all`.";
  }
  return "`halvard reload --all` parts them.";
}

}  // namespace

std::vector<RoleGroup> role_groups(const Facility& facility) {
  std::vector<RoleGroup> groups{{facility.processes("etcd"), facility.etcds / 2 + 1},
                                {facility.processes("gateway")}};
  for (const Instrument& instrument : facility.instruments) {
    for (const char* role : {"ingest", "root", "merger", "node"}) {
      groups.push_back({facility.processes(role, instrument.name)});
    }
  }
  std::erase_if(groups, [](const RoleGroup& group) { return group.processes.empty(); });
  return groups;
}

racks::Site host_site(const Facility& facility, const std::string& host) {
  return {log::spread(facility.rack_of(host)), log::spread(host)};
}

std::vector<racks::Site> process_sites(const Facility& facility,
                                       std::span<const Process> processes) {
  std::vector<racks::Site> sites;
  sites.reserve(processes.size());
  for (const Process& process : processes) sites.push_back(host_site(facility, process.host));
  return sites;
}

std::string describe_weakness(const Facility& facility, const RoleGroup& group,
                              racks::Weakness weakness) {
  const auto place_of = [&](const Process& process) {
    return weakness.loss == racks::Loss::kRack ? "the rack " + facility.rack_of(process.host)
                                               : process.host;
  };
  const Process& one = group.processes[weakness.holder];
  if (group.needed > 1) {
    return fmt::format(
        "{} has {} {} processes with the same data, so losing it can cost two of three copies",
        place_of(one), std::ranges::count(group.processes, place_of(one), place_of), one.role);
  }
  if (one.instrument.empty()) {
    return fmt::format("every {} is on {}, so losing it leaves none", one.role, place_of(one));
  }
  return fmt::format("every {} of {} is on {}, so losing it stops the instrument", one.role,
                     one.instrument, place_of(one));
}

std::vector<Misplacement> misplacements(const Facility& facility) {
  std::vector<Misplacement> found;
  if (facility.hosts.empty()) return found;
  for (const RoleGroup& group : role_groups(facility)) {
    std::vector<racks::Site> declared;
    for (const std::string& host : declared_hosts(facility, group.processes.front())) {
      declared.push_back(host_site(facility, host));
    }
    const auto weakness =
        racks::Rule(declared).weakness(process_sites(facility, group.processes), group.needed);
    if (!weakness) continue;
    const Process& one = group.processes[weakness->holder];
    found.push_back({one.host, fmt::format("Though there are safer places, {}. {}",
                                           describe_weakness(facility, group, *weakness),
                                           cure_for(facility, one))});
  }
  return found;
}

void part_listed_roles(Facility& facility) {
  for (const RoleGroup& group : role_groups(facility)) {
    const Process& first = group.processes.front();
    if (first.role == "etcd") continue;
    const std::vector<std::string> listed = declared_hosts(facility, first);
    std::vector<std::string> hosts;
    hosts.reserve(group.processes.size() + listed.size());
    for (const Process& process : group.processes) hosts.push_back(process.host);
    if (!racks::part(hosts, listed, std::bind_front(host_site, std::cref(facility)))) continue;
    // A listed host stays one of the cluster's, though it gets no process.
    hosts.insert(hosts.end(), listed.begin(), listed.end());
    facility.hosts[list_key(first)] = std::move(hosts);
  }
}

}  // namespace halvard::cluster
