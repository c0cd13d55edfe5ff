#include "cluster/healing/groups.hpp"

#include <algorithm>
#include <ranges>

#include "cluster/facility/gateway_order.hpp"
#include "storage/archive/stream_files.hpp"
#include "storage/log/placement.hpp"

namespace halvard::cluster {
namespace {

void add_group(HostGroups& groups, std::vector<std::string> hosts, size_t needed) {
  if (hosts.size() < 2) return;
  std::ranges::sort(hosts);
  needed = std::min(needed, hosts.size() - 1);
  groups.insert({std::move(hosts), needed});
}

void add_role_groups(const Facility& facility, HostGroups& groups) {
  const auto add = [&](const std::vector<Process>& processes, size_t needed = 1) {
    std::vector<std::string> hosts;
    std::ranges::transform(processes, std::back_inserter(hosts), &Process::host);
    add_group(groups, std::move(hosts), needed);
  };
  add(facility.processes("etcd"), facility.etcds / 2 + 1);
  for (const Instrument& instrument : facility.instruments) {
    add(own_gateways(facility, instrument));
    for (const char* role : {"ingest", "root", "merger", "node", "exporter"})
      add(facility.processes(role, instrument.name));
  }
}

}  // namespace

HostGroups planned_groups(const Facility& facility) {
  HostGroups groups;
  add_role_groups(facility, groups);

  std::map<Address, std::string> host_of;
  for (const char* role : {"log", "archiver"}) {
    for (const Process& process : facility.processes(role))
      host_of[process.address()] = process.host;
  }
  const auto add = [&](const std::vector<Address>& keepers, size_t needed) {
    std::vector<std::string> hosts;
    for (const Address& keeper : keepers) hosts.push_back(host_of.at(keeper));
    add_group(groups, std::move(hosts), needed);
  };
  const log::Roster roster = facility.roster();
  for (const Instrument& instrument : facility.instruments) {
    for (const std::string& stream : archive::streams_of(instrument)) {
      std::vector<Address> nodes;
      for (const size_t log : log::first_nodes(roster, stream)) nodes.push_back(roster.logs[log]);
      add(nodes, log::kSyncsToCommit);
    }
  }
  for (const pieces::Layout& layout : roster.layouts | std::views::values) {
    for (const pieces::Stripe& stripe : layout.stripes) add(stripe.keepers, pieces::kQuorum);
  }
  for (const std::vector<Address>& archivers : roster.keepers | std::views::values)
    add(archivers, 1);
  return groups;
}

HostGroups committing_groups(const Survey& found) {
  std::map<std::string, std::vector<std::string>> members;
  for (const Finding& finding : found.processes) {
    if (finding.process.role != "log") continue;
    for (const Report& stream : finding.report.parts) {
      if (stream.state == "member") members[stream.name].push_back(finding.process.host);
    }
  }
  HostGroups groups;
  for (auto& [stream, hosts] : members) add_group(groups, std::move(hosts), log::kSyncsToCommit);
  return groups;
}

HostGroups holding_groups(const ArchivedRanges& archived) {
  HostGroups groups;
  for (const auto& by_host : archived | std::views::values) {
    std::set<Offset> edges;
    for (const store::OffsetRange& range : by_host | std::views::values | std::views::join)
      edges.insert({range.begin, range.end});
    for (const Offset edge : edges) {
      std::vector<std::string> holders;
      for (const auto& [host, ranges] : by_host) {
        if (log::contains(ranges, edge)) holders.push_back(host);
      }
      add_group(groups, std::move(holders), 1);
    }
  }
  return groups;
}

}  // namespace halvard::cluster
