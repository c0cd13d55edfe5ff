#include "cluster/host_drain.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/orders.hpp"
#include "cluster/placement.hpp"
#include "cluster/survey.hpp"
#include "log/chain.hpp"

namespace halvard::cluster {
namespace {

/// A log node that has been given a stream counts what it lacks of it within this time.
constexpr Duration kDrainPause = 2s;

/// Why the host is still needed, or nothing.
std::string why_needed(const Survey& found, const std::string& host) {
  for (const Finding& finding : found.processes) {
    const Report& report = finding.report;
    const auto metric = [&](const char* name) {
      return report.metrics.contains(name) ? report.metrics.at(name) : 0;
    };
    if (finding.process.role == "etcd" && (!finding.answered || !report.problems.empty())) {
      return fmt::format("{} is not at work yet", report.name);
    }
    if (metric("log_missing_entries") > 0) return fmt::format("{} is copying entries", report.name);
    if (finding.process.host != host) continue;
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

HostRecord record_with_drained(const Cluster& cluster, const std::string& host, bool draining) {
  const std::vector<std::string>& pool = cluster.facility.pool;
  if (pool.empty()) {
    throw Error("a host can be drained only if the facility file gives 'hosts' as one list");
  }
  if (std::ranges::count(pool, host) == 0) throw Error("there is no host '{}'", host);
  HostRecord record = record_of(cluster);
  std::vector<std::string>& drained = record.places[kDrained];
  std::erase(drained, host);
  if (draining) drained.push_back(host);
  if (draining && pool.size() < drained.size() + log::kCopies) {
    throw Error("without {} there would be too few hosts for three copies; add one first", host);
  }
  ++record.changes;
  return record;
}

void drain_host(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                bool draining) {
  const HostRecords records = ask_hosts(cluster, cluster.facility.host_names());
  if (records.empty()) throw Error("no host's `halvard up` answers");
  const auto newest =
      std::ranges::max_element(records, {}, [](const auto& item) { return item.second.changes; });
  give_order(
      env, supervisor_address(newest->first),
      {.kind = draining ? Order::Kind::kDrainHost : Order::Kind::kUndrainHost, .host = host});
}

void await_drained(shell::RealEnv& env, const Cluster& cluster, const std::string& host,
                   const std::function<void(const std::string&)>& progress) {
  for (std::string said = "nothing yet";;) {
    env.run_for(kDrainPause);
    const Cluster now = load_cluster(cluster.file);
    if (std::ranges::count(now.facility.drained, host) == 0) {
      throw Error("{} is not drained any more, or the hosts have different facility files", host);
    }
    std::vector<Process> processes = now.facility.processes();
    std::erase_if(processes, [](const Process& process) {
      return std::ranges::count(kRolesWithDisks, process.role) == 0;
    });
    shell::RealEnv routed_anew("drain", now.network());
    const Survey found = survey(routed_anew, now, std::move(processes), kHostAnswerLimit);
    if (std::ranges::none_of(found.processes, [&](const Finding& finding) {
          return finding.process.host == host && finding.pid;
        })) {
      throw Error(
          "{} is given no more work, but it does not answer. The others copy its data from their "
          "own copies. If it is gone for good, take it out of the facility file",
          host);
    }
    const std::string reason = why_needed(found, host);
    if (reason.empty() && said.empty()) return;
    if (std::exchange(said, reason) != reason && !reason.empty()) progress(reason);
  }
}

}  // namespace halvard::cluster
