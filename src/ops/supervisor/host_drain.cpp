#include "ops/supervisor/host_drain.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/state/survey.hpp"
#include "storage/log/chain.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// A log node that has been given a stream counts what it lacks of it within this time.
constexpr Duration kDrainPause = 2s;

constexpr Duration kEtcdMoveLimit = 60s;

/// Asks those of the processes that have disks, by the places of the moment.
Survey survey_disks(const Cluster& now) {
  std::vector<Process> processes = now.facility.processes();
  std::erase_if(processes, [](const Process& process) {
    return std::ranges::count(kRolesWithDisks, process.role) == 0;
  });
  shell::RealEnv env("survey", now.network());
  return survey(env, now, std::move(processes), kHostAnswerLimit);
}

bool is_idle_member(const Finding& finding) {
  return finding.process.role == "etcd" && (!finding.answered || !finding.report.problems.empty());
}

/// Until every member works, but for those on the host `excused`.
void await_etcd(shell::RealEnv& env, const Cluster& cluster, const std::string& excused = {}) {
  for (const Instant started = env.now();; env.run_for(kDrainPause)) {
    const Survey found = survey_disks(load_cluster(cluster.file));
    const auto idle = std::ranges::find_if(found.processes, [&](const Finding& finding) {
      return is_idle_member(finding) && finding.process.host != excused;
    });
    if (idle == found.processes.end()) return;
    if (env.now() - started < kEtcdMoveLimit) continue;
    throw Error("{} on {} is not at work, so no other member of etcd can be moved",
                idle->report.name, idle->process.host);
  }
}

/// To the host that has seen most changes.
void order_places(shell::RealEnv& env, const Cluster& cluster, const SupervisorOrder& order) {
  const HostRecords records = ask_hosts(cluster, cluster.facility.host_names());
  if (records.empty()) throw Error("no host's `halvard up` answers");
  const auto newest =
      std::ranges::max_element(records, {}, [](const auto& item) { return item.second.changes; });
  give_order(env, supervisor_address(newest->first), order);
}

Places with_drained(const Facility& facility, const std::string& host, bool draining) {
  if (facility.pool.empty()) {
    throw Error("a host can be drained only if the facility file gives 'hosts' as one list");
  }
  if (std::ranges::count(facility.pool, host) == 0) throw Error("there is no host '{}'", host);
  Places places = places_of(facility);
  std::vector<std::string>& drained = places[kDrained];
  std::erase(drained, host);
  if (draining) drained.push_back(host);
  if (draining && facility.pool.size() < drained.size() + log::kCopies) {
    throw Error("without {} there would be too few hosts for three copies; add one first", host);
  }
  return places;
}

/// Nobody copies the data of an instrument that has left the facility file.
void refuse_unfiled_data(shell::RealEnv& env, const Survey& found, const std::string& host) {
  for (const Finding& up : found.supervisors) {
    if (up.process.host != host || !up.answered) continue;
    give_order(env, supervisor_address(host), {SupervisorOrder::Kind::kCheckDrain});
  }
  for (const Finding& finding : found.processes) {
    const auto stranded = finding.report.metrics.find("pieces_stranded_stripes");
    if (finding.process.host != host || stranded == finding.report.metrics.end() ||
        stranded->second == 0) {
      continue;
    }
    throw Error(
        "{} holds the last events of an instrument that is no longer in the facility file, and no "
        "other host would get them. Put the instrument back until the drain has ended",
        finding.report.name);
  }
}

/// Why the host is still needed, or nothing.
std::string why_needed(const Survey& found, const std::string& host) {
  for (const Finding& finding : found.processes) {
    const Report& report = finding.report;
    const auto metric = [&](const char* name) {
      return report.metrics.contains(name) ? report.metrics.at(name) : 0;
    };
    if (is_idle_member(finding)) return fmt::format("{} is not at work yet", report.name);
    if (metric("log_missing_entries") > 0) return fmt::format("{} is copying entries", report.name);
    // It may be the one that is to get the copies.
    const bool unknown = finding.process.role == "log" && report.state != "running";
    if (finding.process.host != host && !unknown) continue;
    if (report.state != "running") return fmt::format("{} is {}", report.name, report.state);
    if (const double streams = metric("archive_streams_needed"); streams > 0) {
      return fmt::format("{} streams of {} are being copied", streams, report.name);
    }
    if (metric("log_streams_placed") + metric("pieces_held_stripes") > 0) {
      return fmt::format("{} still holds recent events", report.name);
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
  } else {
    throw Error("that order is for a node");
  }
  return record;
}

void refuse_unfiled_archives(const Cluster& cluster) {
  const auto has_entries = [](const fs::directory_entry& file) {
    return file.path().extension() == ".entries";
  };
  for (const Process& archiver : cluster.facility.processes("archiver")) {
    if (archiver.host != cluster.host) continue;
    const fs::path streams = cluster.data_of(archiver.address()) / "streams";
    if (!fs::exists(streams)) continue;
    for (const fs::directory_entry& folder : fs::directory_iterator(streams)) {
      const std::string name = folder.path().filename();
      if (!folder.is_directory() ||
          std::ranges::count(cluster.facility.instruments, name, &Instrument::name) > 0 ||
          std::ranges::none_of(fs::recursive_directory_iterator(folder), has_entries)) {
        continue;
      }
      throw Error(
          "it holds an archive of '{}', which is no longer in the facility file, so no other host "
          "would copy it. Put the instrument back until the drain has ended. If its data is not "
          "wanted in the cluster, move {} away",
          name, folder.path().string());
    }
  }
}

void part_etcd(shell::RealEnv& env, const Cluster& cluster) {
  for (uint32_t moved = 0; moved < cluster.facility.etcds; ++moved) {
    const Cluster now = load_cluster(cluster.file);
    if (!with_etcd_parted(now.facility)) return;
    await_etcd(env, now);
    order_places(env, now, {SupervisorOrder::Kind::kPartEtcd});
    env.run_for(kDrainPause);
    await_etcd(env, now);
  }
}

void drain_host(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                bool draining) {
  with_drained(cluster.facility, host, draining);
  if (draining) refuse_unfiled_data(env, survey_disks(cluster), host);
  const auto members = std::ranges::count(cluster.facility.hosts.at("etcd"), host);
  if (draining && members > 1) part_etcd(env, cluster);
  if (draining && members > 0) await_etcd(env, cluster, host);
  order_places(
      env, cluster,
      {.kind = draining ? SupervisorOrder::Kind::kDrainHost : SupervisorOrder::Kind::kUndrainHost,
       .host = host});
}

void await_drained(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                   const std::function<void(const std::string&)>& progress) {
  for (std::string said = "nothing yet";;) {
    env.run_for(kDrainPause);
    const Cluster now = load_cluster(cluster.file);
    if (std::ranges::count(now.facility.drained, host) == 0) {
      throw Error("{} is not drained any more, or the hosts have different facility files", host);
    }
    const Survey found = survey_disks(now);
    if (std::ranges::none_of(found.processes, [&](const Finding& finding) {
          return finding.process.host == host && finding.pid;
        })) {
      throw Error(
          "{} is given no more work, but it does not answer. The others copy its data from their "
          "own copies. If it is gone for good, take it out of the facility file",
          host);
    }
    refuse_unfiled_data(env, found, host);
    const std::string reason = why_needed(found, host);
    if (reason.empty() && said.empty()) return;
    if (std::exchange(said, reason) != reason && !reason.empty()) progress(reason);
  }
}

}  // namespace halvard::cluster
