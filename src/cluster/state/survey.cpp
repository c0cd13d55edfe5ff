#include "cluster/state/survey.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "cluster/access/presence.hpp"
#include "cluster/placement/role_groups.hpp"
#include "cluster/state/fill_forecast.hpp"
#include "cluster/state/hindrance.hpp"
#include "cluster/state/slow_hosts.hpp"
#include "model/instrument/names.hpp"
#include "platform/etcd_client.hpp"
#include "platform/etcd_upkeep.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cluster {
namespace {

class Surveyor : public std::enable_shared_from_this<Surveyor> {
 public:
  Surveyor(shell::RealEnv& env, Cluster cluster, std::vector<Process> processes,
           std::function<void(Survey)> done)
      : env_(env),
        cluster_(std::move(cluster)),
        processes_(std::move(processes)),
        done_(std::move(done)) {}

  void start(Duration limit) {
    for (const auto& [address, process] : with_nodes_of_workers()) {
      hosts_[process.host].push_back(address);
      if (process.host == cluster_.host) observed_[address] = observe(cluster_, address);
      if (process.role == "worker" || known_absent(address)) continue;
      if (process.role == "etcd") {
        ask_etcd(process, limit);
      } else {
        ask(address);
      }
    }
    for (const auto& [host, addresses] : hosts_) {
      const Address address = supervisor_address(host);
      const bool own = host == cluster_.host;
      if (own) observed_[address] = observe(cluster_, kUpPresence);
      if (!known_absent(address)) ask(address, own ? std::vector<Address>() : addresses);
    }
    deadline_ = env_.after(waiting_.empty() ? Duration() : limit, [this] { finish(); });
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

  bool known_absent(const Address& address) const {
    return observed_.contains(address) && observed_.at(address).state != "alive";
  }

  void ask(const Address& address, const std::vector<Address>& to_observe = {}) {
    Link& link = *(waiting_[address] = env_.dial(address));
    link.on_message = [this, address](const Message& message) {
      (void)dispatch(
          message, [&](Report report) { hear(address, std::move(report)); },
          [&](Observations seen) { note(std::move(seen)); });
    };
    link.on_close = [this, address](const std::string& reason) { give_up(address, reason); };
    if (!to_observe.empty()) link.send(ObservationRequest{to_observe});
    link.send(ReportRequest{});
  }

  void ask_etcd(const Process& member, Duration limit) {
    waiting_[member.address()] = nullptr;
    env_.etcd().call(member.index, "maintenance/status", nlohmann::json::object(), limit,
                     [weak = weak_from_this(), address = member.address()](
                         const nlohmann::json* reply, const std::string& failure, bool /*sent*/) {
                       const auto self = weak.lock();
                       if (!self || !self->done_) return;
                       if (reply == nullptr) return self->give_up(address, failure);
                       self->hear(address, shell::etcd_report(*reply));
                     });
  }

  void note(Observations seen) {
    for (Report& report : seen.reports) {
      const Address name = report.name;
      observed_.try_emplace(name, std::move(report));
      if (known_absent(name)) waiting_.erase(name);
    }
  }

  void hear(const Address& address, Report report) {
    reports_[address] = std::move(report);
    give_up(address, {});
  }

  void give_up(const Address& address, const std::string& reason) {
    failures_[address] = reason;
    waiting_.erase(address);
    if (waiting_.empty()) deadline_ = env_.after({}, [this] { finish(); });
  }

  const Report* report_of(const Process& process, const Address& address) const {
    if (known_absent(address)) return nullptr;
    const bool worker = process.role == "worker";
    const auto found =
        reports_.find(worker ? node_of(cluster_.facility, process).address() : address);
    if (found == reports_.end()) return nullptr;
    if (!worker) return &found->second;
    const auto part = std::ranges::find(found->second.parts, process.name(), &Report::name);
    return part == found->second.parts.end() ? nullptr : &*part;
  }

  bool has_stood_down(const std::string& host) const {
    const auto up = reports_.find(supervisor_address(host));
    return up != reports_.end() &&
           std::ranges::count(up->second.parts, kStoodDownPart, &Report::name) > 0;
  }

  Report explain_silence(const Process& process, const Address& address) const {
    const auto say = [](std::string state, std::string problem) {
      return Report{.state = std::move(state), .problems = {std::move(problem)}};
    };
    const std::string seen = observed_.contains(address) ? observed_.at(address).state : "";
    const std::string cause =
        failures_.contains(address) ? failures_.at(address) : "it does not answer";
    const bool worker = process.role == "worker";
    const Address parent =
        worker ? node_of(cluster_.facility, process).address() : supervisor_address(process.host);
    const bool supervised = reports_.contains(parent);
    if (!supervised && process.host != cluster_.host && cluster_.facility.is_replaced(process.host))
      return {.state = kReplacedState};
    if (process.role == "up") {
      return say(
          known_absent(address) ? seen : "unreachable",
          fmt::format("`halvard up` on {} is {}, so no process that ends there is restarted.",
                      process.host, known_absent(address) ? seen : "out of reach (" + cause + ")"));
    }
    if (seen == kWaitingState || seen == kExcludedState) return observed_.at(address);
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
    if (worker && !supervised) return {.state = "unreachable"};
    if (seen == "alive" && (worker || failures_.contains(address))) {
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
    if (observed_.contains(address)) {
      finding.report.metrics.merge(std::map(observed_.at(address).metrics));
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
      for (const Report& part : reports_.at(up.report.name).parts) {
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

  void finish() {
    Survey result;
    for (const Process& process : processes_) {
      result.processes.push_back(finding_of(process, process.address()));
      if (process.role != "root") continue;
      std::ranges::move(take_traces(cluster_.facility, process, result.processes.back().report),
                        std::back_inserter(result.traces));
    }
    const std::vector<Misplacement> misplaced = misplacements(cluster_.facility);
    for (const auto& [host, addresses] : hosts_) {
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
    waiting_.clear();
    std::exchange(done_, nullptr)(std::move(result));
  }

  shell::RealEnv& env_;
  Cluster cluster_;
  std::vector<Process> processes_;
  std::function<void(Survey)> done_;
  /// The processes on each.
  std::map<std::string, std::vector<Address>> hosts_;
  std::map<Address, std::unique_ptr<Link>> waiting_;
  std::map<Address, Report> observed_;
  std::map<Address, Report> reports_;
  std::map<Address, std::string> failures_;
  Pending deadline_;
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
                                   std::function<void(Survey)> done) {
  auto surveyor = std::make_shared<Surveyor>(env, cluster, std::move(processes), std::move(done));
  surveyor->start(limit);
  return surveyor;
}

Survey survey(shell::RealEnv& env, const Cluster& cluster, std::vector<Process> processes,
              Duration limit) {
  std::optional<Survey> result;
  const auto running = start_survey(env, cluster, std::move(processes), limit,
                                    [&result](Survey found) { result = std::move(found); });
  env.run_until([&] { return result.has_value(); });
  return std::move(result).value_or(Survey());
}

}  // namespace halvard::cluster
