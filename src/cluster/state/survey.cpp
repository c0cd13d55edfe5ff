#include "cluster/state/survey.hpp"

#include <algorithm>
#include <set>

#include "cluster/access/presence.hpp"
#include "cluster/placement/role_groups.hpp"
#include "cluster/state/fill_forecast.hpp"
#include "cluster/state/hearing.hpp"
#include "cluster/state/hindrance.hpp"
#include "cluster/state/slow_hosts.hpp"
#include "model/instrument/names.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cluster {
namespace {

/// Says what the evidence means.
class Surveyor {
 public:
  Surveyor(Cluster cluster, std::vector<Process> processes, std::function<void(Survey)> done)
      : cluster_(std::move(cluster)), processes_(std::move(processes)), done_(std::move(done)) {}

  void start(shell::RealEnv& env, Duration limit, SurveyLinks* kept) {
    hearing_ = start_hearing(env, cluster_, with_nodes_of_workers(), limit,
                             kept != nullptr ? *kept : own_links_.emplace(env),
                             std::bind_front(&Surveyor::finish, this));
  }

 private:
  std::map<Address, Process> with_nodes_of_workers() const {
    std::map<Address, Process> all;
    for (const Process& process : processes_) {
      all.emplace(process.address(), process);
      if (process.role != "worker") continue;
      const Process node = node_of(cluster_.facility, process);
      all.emplace(node.address(), node);
    }
    return all;
  }

  bool is_unknown(const Address& address) const {
    return !found_.reports.contains(address) && !found_.is_absent(address) &&
           !found_.failures.contains(address) && !found_.silences.contains(address);
  }

  std::string cause_of_silence(const Address& address) const {
    if (found_.failures.contains(address)) return found_.failures.at(address);
    return found_.silences.contains(address) ? found_.silences.at(address) : "it does not answer";
  }

  const Report* report_of(const Process& process, const Address& address) const {
    if (found_.is_absent(address)) return nullptr;
    const bool worker = process.role == "worker";
    const auto found =
        found_.reports.find(worker ? node_of(cluster_.facility, process).address() : address);
    if (found == found_.reports.end()) return nullptr;
    if (!worker) return &found->second;
    const auto part = std::ranges::find(found->second.parts, process.name(), &Report::name);
    return part == found->second.parts.end() ? nullptr : &*part;
  }

  bool has_stood_down(const std::string& host) const {
    const auto up = found_.reports.find(supervisor_address(host));
    return up != found_.reports.end() &&
           std::ranges::count(up->second.parts, kStoodDownPart, &Report::name) > 0;
  }

  Report explain_silence(const Process& process, const Address& address) const {
    const auto say = [](std::string state, std::string problem) {
      return Report{.state = std::move(state), .problems = {std::move(problem)}};
    };
    const std::string seen =
        found_.observed.contains(address) ? found_.observed.at(address).state : "";
    const std::string cause = cause_of_silence(address);
    const bool worker = process.role == "worker";
    const Address parent =
        worker ? node_of(cluster_.facility, process).address() : supervisor_address(process.host);
    const bool supervised = found_.reports.contains(parent);
    if (!supervised && process.host != cluster_.host && cluster_.facility.is_replaced(process.host))
      return {.state = kReplacedState};
    if (process.role == "up" && is_unknown(address)) {
      return say(kUnknownState,
                 fmt::format("`halvard up` on {} has not answered in time, so it is not known "
                             "whether a process that ends there is restarted.",
                             process.host));
    }
    if (process.role == "up") {
      return say(
          found_.is_absent(address) ? seen : "unreachable",
          fmt::format("`halvard up` on {} is {}, so no process that ends there is restarted.",
                      process.host,
                      found_.is_absent(address) ? seen : "out of reach (" + cause + ")"));
    }
    if (seen == kWaitingState || seen == kExcludedState) return found_.observed.at(address);
    if (seen == "paused") {
      return say(
          seen, "A signal has paused it. `kill -CONT` wakes it, and `kill -KILL` has it replaced.");
    }
    if (seen == "dead" && has_stood_down(process.host))
      return say(seen, "It has been stopped for a reboot of its host.");
    if (seen == "dead") {
      const std::string keeper = worker ? parent : "`halvard up`";
      return say(seen, supervised
                           ? "It is not running. " + keeper + " is restarting it."
                           : "It is not running, and stays so until " + keeper + " is back.");
    }
    if (cause.starts_with(kRefusedPrefix)) {
      return say("refusing", fmt::format("It refuses links from here: {}.",
                                         cause.substr(kRefusedPrefix.size())));
    }
    if (worker && !supervised) return {.state = is_unknown(parent) ? kUnknownState : "unreachable"};
    if (!worker && is_unknown(address))
      return say(kUnknownState, "It has not answered in time, so its state is not known.");
    if (seen == "alive" && (worker || found_.failures.contains(address))) {
      return say("starting", "It is running, but has not joined yet.");
    }
    return say("unreachable", fmt::format("It cannot be reached on {}: {}.", process.host, cause));
  }

  Finding finding_of(const Process& process, const Address& address) const {
    const Report* own = report_of(process, address);
    Finding finding{.process = process,
                    .answered = own != nullptr,
                    .report = own != nullptr ? *own : explain_silence(process, address)};
    finding.report.name = address;
    if (found_.observed.contains(address)) {
      finding.report.metrics.merge(std::map(found_.observed.at(address).metrics));
    }
    if (finding.report.metrics.contains("pid")) {
      finding.pid = static_cast<int>(finding.report.metrics.at("pid"));
    }
    return finding;
  }

  /// A host itself notices that only when it next asks the others.
  void name_hosts_with_other_places(Survey& result) const {
    std::map<double, std::vector<Finding*>> camps;
    for (Finding& up : result.supervisors) {
      if (!up.answered) continue;
      for (const Report& part : found_.reports.at(up.report.name).parts) {
        if (part.name == kHostsPart && part.problems.empty() &&
            part.metrics.contains(kPlacesDigest))
          camps[part.metrics.at(kPlacesDigest)].push_back(&up);
      }
    }
    const auto largest =
        std::ranges::max_element(camps, {}, [](const auto& camp) { return camp.second.size(); });
    for (const auto& [digest, ups] : camps) {
      if (digest == largest->first) continue;
      for (Finding* up : ups) {
        up->report.problems.push_back(
            fmt::format("It has yet to agree with {} on where the processes run.",
                        largest->second.front()->process.host));
      }
    }
  }

  void finish(Evidence evidence) {
    found_ = std::move(evidence);
    Survey result;
    std::set<std::string> hosts;
    for (const Process& process : processes_) {
      hosts.insert(process.host);
      result.processes.push_back(finding_of(process, process.address()));
      if (process.role != "root") continue;
      std::ranges::move(take_traces(cluster_.facility, process, result.processes.back().report),
                        std::back_inserter(result.traces));
    }
    const std::vector<Misplacement> misplaced = misplacements(cluster_.facility);
    for (const std::string& host : hosts) {
      Finding up = finding_of({.role = "up", .host = host}, supervisor_address(host));
      for (const Report& part : std::exchange(up.report.parts, {})) {
        std::ranges::copy(part.problems, std::back_inserter(up.report.problems));
      }
      for (const Misplacement& one : misplaced) {
        if (one.host == host) up.report.problems.push_back(one.problem);
      }
      result.supervisors.push_back(std::move(up));
    }
    name_hosts_with_other_places(result);
    name_slow_hosts(result);
    warn_of_filling(result);
    found_ = {};
    own_links_.reset();
    std::exchange(done_, nullptr)(std::move(result));
  }

  Cluster cluster_;
  std::vector<Process> processes_;
  std::function<void(Survey)> done_;
  std::optional<SurveyLinks> own_links_;
  std::shared_ptr<void> hearing_;
  Evidence found_;
};

}  // namespace

Report observe(const Cluster& cluster, const Address& address) {
  const std::optional<int> pid = cluster.pid_of(address);
  if (!pid) return {.name = address, .state = "dead"};
  Report report{.name = address, .state = is_paused(*pid) ? "paused" : "alive"};
  if (const auto hindrance = find_hindrance(cluster, address); hindrance && !is_paused(*pid)) {
    report.state = hindrance->state;
    report.problems = {hindrance->problem};
  }
  report.metrics = shell::usage_of(*pid);
  return report;
}

Process node_of(const Facility& facility, const Process& worker) {
  const ProcessCounts& counts = facility.instrument(worker.instrument).processes;
  return {"node", worker.instrument, node_of_worker(worker.index, counts.workers, counts.nodes),
          worker.host};
}

std::shared_ptr<void> start_survey(shell::RealEnv& env, const Cluster& cluster,
                                   std::vector<Process> processes, Duration limit,
                                   std::function<void(Survey)> done, SurveyLinks* kept) {
  auto surveyor = std::make_shared<Surveyor>(cluster, std::move(processes), std::move(done));
  surveyor->start(env, limit, kept);
  return surveyor;
}

Survey survey(shell::RealEnv& env, const Cluster& cluster, std::vector<Process> processes,
              Duration limit, SurveyLinks* kept) {
  std::optional<Survey> result;
  const auto running = start_survey(
      env, cluster, std::move(processes), limit,
      [&result](Survey found) { result = std::move(found); }, kept);
  env.run_until([&] { return result.has_value(); });
  return std::move(result).value_or(Survey());
}

}  // namespace halvard::cluster
