#include "ops/supervisor/host_drain.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/state/hindrance.hpp"
#include "cluster/state/survey.hpp"
#include "ops/supervisor/etcd_lead.hpp"
#include "ops/supervisor/spreading.hpp"
#include "storage/log/chain.hpp"

namespace halvard::cluster {
namespace {

/// A log node that has been given a stream counts what it lacks of it within this time.
/// Hosts usually take new places within a second or two.
constexpr Duration kAdoptionLimit = 20s;
constexpr Duration kDrainPause = 2s;

constexpr Duration kEtcdMoveLimit = 60s;
constexpr size_t kHostsTried = 3;
constexpr const char* kOvertaken = "another order has moved a member of etcd meanwhile";

std::vector<Process> processes_with_disks(const Facility& facility) {
  std::vector<Process> processes = facility.processes();
  std::erase_if(processes, [](const Process& process) {
    return std::ranges::count(kRolesWithDisks, process.role) == 0;
  });
  return processes;
}

/// Asks those of the processes that have disks, by the places of the moment.
Survey survey_disks(const Cluster& now) {
  shell::RealEnv env("survey", now.network());
  return survey(env, now, processes_with_disks(now.facility), kHostAnswerLimit);
}

/// A busy host misses a survey, so one that has missed `found` is asked again, with patience.
bool is_gone(const Cluster& now, const std::string& host, const Survey& found) {
  const auto runs_there = [&](const Finding& one) { return one.process.host == host && one.pid; };
  if (std::ranges::any_of(found.processes, runs_there)) return false;
  std::vector<Process> own = processes_with_disks(now.facility);
  std::erase_if(own, [&](const Process& process) { return process.host != host; });
  shell::RealEnv env("survey", now.network());
  return std::ranges::none_of(survey(env, now, own, kHostPatience).processes, runs_there);
}

bool is_idle_member(const Finding& finding) {
  return finding.process.role == "etcd" && (!finding.answered || !finding.report.problems.empty());
}

/// Until every member works, but for those on the host `excused`. Returns their hosts.
std::vector<std::string> await_etcd(shell::RealEnv& env, const Cluster& cluster,
                                    const std::string& excused = {}) {
  for (const Instant started = env.now();; env.run_for(kDrainPause)) {
    const Cluster now = load_cluster(cluster.file);
    const Survey found = survey_disks(now);
    const auto idle = std::ranges::find_if(found.processes, [&](const Finding& finding) {
      return is_idle_member(finding) && finding.process.host != excused;
    });
    if (idle == found.processes.end()) return now.facility.hosts.at("etcd");
    if (env.now() - started < kEtcdMoveLimit) continue;
    throw Error("{} on {} is not at work, so no other member of etcd can be moved",
                idle->report.name, idle->process.host);
  }
}

bool is_overtaken(const Error& error) {
  return std::string_view(error.what()).ends_with(kOvertaken);
}

/// To the first host that has seen most changes, so that orders take turns there. The next stands
/// in for one that cannot take it, as when its disk has failed.
void order_places(shell::RealEnv& env, const Cluster& cluster, const SupervisorOrder& order) {
  HostRecords records = ask_hosts(cluster, cluster.facility.host_names());
  if (records.empty()) records = ask_hosts(cluster, cluster.facility.host_names(), kHostPatience);
  if (records.empty()) throw Error("no host's `halvard up` answers");
  std::vector<std::string> present = cluster.facility.host_names();
  std::erase_if(present, [&](const std::string& host) {
    return host != cluster.host && !records.contains(host);
  });
  const uint64_t most =
      std::ranges::max(records | std::views::values, {}, &HostRecord::changes).changes;
  std::erase_if(records, [most](const auto& item) { return item.second.changes < most; });
  for (size_t left = std::min(records.size(), kHostsTried); const auto& [host, record] : records) {
    try {
      give_order(env, supervisor_address(host), order);
      break;
    } catch (const Error& error) {
      if (is_overtaken(error) || --left == 0) throw;
    }
  }
  spread_places(cluster, present);
}

/// Roots and ingests may move with a member, and their successors need etcd just then.
void take_lead_from_movers(const Cluster& now, const SupervisorOrder& order) {
  const std::vector<std::string>& hosts = now.facility.hosts.at("etcd");
  std::optional<Places> parted;
  if (order.kind == SupervisorOrder::Kind::kPartEtcd) parted = with_etcd_parted(now.facility);
  std::vector<size_t> movers;
  std::optional<size_t> heir;
  for (size_t member = 0; member < hosts.size(); ++member) {
    if (parted ? parted->at("etcd").at(member) != hosts[member] : hosts[member] == order.host) {
      movers.push_back(member);
    } else {
      heir = member;
    }
  }
  if (!heir) return;
  shell::RealEnv env("drain", now.network());
  for (const size_t member : movers) {
    bool done = false;
    const auto passing = pass_lead_of_etcd(env, member, *heir, [&done] { done = true; });
    env.run_until([&done] { return done; });
  }
}

/// Gives an order that moves a member of etcd, once the others work and none has moved since.
void order_etcd_move(shell::RealEnv& env, const Cluster& cluster, SupervisorOrder order) {
  for (const Instant started = env.now();; env.run_for(kDrainPause)) {
    order.etcd_hosts = await_etcd(env, cluster, order.host);
    take_lead_from_movers(load_cluster(cluster.file), order);
    try {
      return order_places(env, cluster, order);
    } catch (const Error& error) {
      if (!is_overtaken(error) || env.now() - started > kEtcdMoveLimit) throw;
    }
  }
}

Places with_drained(const Facility& facility, const std::string& host, bool draining) {
  if (facility.pool.empty()) {
    throw Error("a host can be drained only if the facility file gives 'hosts' as one list");
  }
  if (std::ranges::count(facility.pool, host) == 0) throw Error("there is no host '{}'", host);
  Places places = places_of(facility);
  std::vector<std::string>& drained = places[kDrained];
  std::erase(drained, host);
  // From now on the operator decides.
  std::erase(places[kReplacedHosts], host);
  if (draining) drained.push_back(host);
  if (draining && facility.pool.size() < drained.size() + log::kCopies) {
    throw Error("without {} there would be too few hosts for three copies; add one first", host);
  }
  return places;
}

/// A host that cannot save its new places goes on with the old ones, and so stays needed.
void require_known_drain(const Cluster& cluster, const std::string& host) {
  for (auto& [name, record] : ask_hosts(cluster, {host})) {
    if (std::ranges::count(record.places[kDrained], host) > 0) continue;
    throw Error(
        "{} is given no more work, but it has not taken the new places of the processes. Its "
        "`halvard up` prints why: its data directory may be read-only or damaged. Mend that and "
        "drain "
        "again, or stop it and take it out of the facility file, and the others copy its data from "
        "their own copies",
        host);
  }
}

/// Whether another host has later places that this one will take, in which `host` is drained.
bool has_yet_to_hear(const Cluster& cluster, const std::string& host) {
  std::optional<HostRecord> newest =
      prevailing(ask_hosts(cluster, cluster.facility.host_names()), cluster.facility);
  return newest && places_fit(cluster.facility, newest->places) &&
         std::ranges::count(newest->places[kDrained], host) > 0;
}

/// Waiting does not bring an excluded process back. The host's own come last, once `rest_copied`.
void refuse_excluded(const Survey& found, const std::string& host, bool rest_copied) {
  for (const Finding& finding : found.processes) {
    const bool own = finding.process.host == host;
    if (finding.report.state != kExcludedState) continue;
    if (own ? !rest_copied : finding.process.role != "log") continue;
    throw Error(
        "{} is given no more work, but {} on {} is excluded, so not all copies are known to be "
        "made. Mend or replace its disk and drain again. If that host is to go, take it out of the "
        "facility file, and the others copy its data from their own copies",
        host, finding.report.name, finding.process.host);
  }
}

/// Why the host is still needed, or nothing. Its excluded processes do not count.
std::string why_needed(const Survey& found, const std::string& host) {
  for (const Finding& finding : found.processes) {
    const Report& report = finding.report;
    const auto metric = [&](const char* name) {
      return report.metrics.contains(name) ? report.metrics.at(name) : 0;
    };
    if (is_idle_member(finding)) return fmt::format("{} is not at work yet", report.name);
    if (metric("log_missing_entries") > 0) return fmt::format("{} is copying entries", report.name);
    if (report.state == kExcludedState && finding.process.host == host) continue;
    // It may be the one that is to get the copies.
    const bool unknown = finding.process.role == "log" && report.state != "running";
    if (finding.process.host != host && !unknown) continue;
    if (report.state != "running") return fmt::format("{} is {}", report.name, report.state);
    if (const double streams = metric("archive_streams_needed"); streams > 0) {
      return fmt::format("{} streams of {} are being copied", streams, report.name);
    }
    if (metric("log_streams_placed") + metric("pieces_held_stripes") > 0) {
      return fmt::format(
          "{} still holds recent events; those of a silent source stay until it is restarted or "
          "closed",
          report.name);
    }
  }
  return {};
}

}  // namespace

HostRecord record_after(const Cluster& cluster, const SupervisorOrder& order) {
  HostRecord record = record_of(cluster);
  ++record.changes;
  const bool draining = order.kind == SupervisorOrder::Kind::kDrainHost;
  if (draining || order.kind == SupervisorOrder::Kind::kUndrainHost) {
    record.places = with_drained(cluster.facility, order.host, draining);
  } else if (order.kind == SupervisorOrder::Kind::kPartEtcd) {
    record.places = with_etcd_parted(cluster.facility).value_or(record.places);
  } else if (order.kind == SupervisorOrder::Kind::kDrain ||
             order.kind == SupervisorOrder::Kind::kUndrain) {
    std::set<Address> nodes(record.places[kDrainedNodes].begin(),
                            record.places[kDrainedNodes].end());
    for (const Address& node : order.nodes) {
      nodes.erase(node);
      if (order.kind == SupervisorOrder::Kind::kDrain) nodes.insert(node);
    }
    record.places[kDrainedNodes].assign(nodes.begin(), nodes.end());
    if (nodes.empty()) record.places.erase(kDrainedNodes);
  } else {
    throw Error("that order is for a node");
  }
  // Two members that move at once leave no majority.
  const std::vector<std::string>& members = cluster.facility.hosts.at("etcd");
  const bool moves_member = order.kind == SupervisorOrder::Kind::kPartEtcd ||
                            (draining && std::ranges::count(members, order.host) > 0);
  if (moves_member && order.etcd_hosts != members) throw Error("{}", kOvertaken);
  return record;
}

void record_node_drain(shell::RealEnv& env, const Cluster& cluster, std::vector<Address> nodes,
                       bool draining) {
  if (cluster.facility.first_port == 0) return;
  order_places(env, cluster,
               {.kind = draining ? SupervisorOrder::Kind::kDrain : SupervisorOrder::Kind::kUndrain,
                .nodes = std::move(nodes)});
}

void part_etcd(shell::RealEnv& env, const Cluster& cluster) {
  for (uint32_t moved = 0; moved < cluster.facility.etcds; ++moved) {
    const Cluster now = load_cluster(cluster.file);
    if (!with_etcd_parted(now.facility)) return;
    order_etcd_move(env, now, {SupervisorOrder::Kind::kPartEtcd});
    await_etcd(env, now);
  }
}

void drain_host(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                bool draining) {
  with_drained(cluster.facility, host, draining);
  const auto members = std::ranges::count(cluster.facility.hosts.at("etcd"), host);
  if (draining && members > 1) part_etcd(env, cluster);
  const SupervisorOrder order{
      .kind = draining ? SupervisorOrder::Kind::kDrainHost : SupervisorOrder::Kind::kUndrainHost,
      .host = host};
  if (!draining) {
    order_places(env, cluster, order);
    return part_etcd(env, cluster);
  }
  try {
    if (members == 0) return order_places(env, cluster, order);
  } catch (const Error& error) {
    if (!is_overtaken(error)) throw;
  }
  order_etcd_move(env, cluster, order);
}

void await_drained(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                   const std::function<void(const std::string&)>& progress) {
  const Instant began = env.now();
  for (std::string said = "nothing yet";;) {
    env.run_for(kDrainPause);
    const Cluster now = load_cluster(cluster.file);
    if (std::ranges::count(now.facility.drained, host) == 0) {
      if (env.now() - began < kEtcdMoveLimit && has_yet_to_hear(now, host)) continue;
      throw Error("{} is not drained any more, or the hosts have different facility files", host);
    }
    Survey found = survey_disks(now);
    // Other drained hosts get no copies, and may be off.
    std::erase_if(found.processes, [&](const Finding& finding) {
      const std::string& on = finding.process.host;
      return on != host && std::ranges::count(now.facility.drained, on) > 0;
    });
    if (is_gone(now, host, found)) {
      throw Error(
          "{} is given no more work, but it does not answer. The others copy its data from their "
          "own copies. If it is gone for good, take it out of the facility file",
          host);
    }
    if (env.now() - began > kAdoptionLimit) require_known_drain(now, host);
    const std::string reason = why_needed(found, host);
    if (reason == said) refuse_excluded(found, host, reason.empty());
    if (reason.empty() && said.empty()) return;
    if (std::exchange(said, reason) != reason && !reason.empty()) progress(reason);
  }
}

}  // namespace halvard::cluster
