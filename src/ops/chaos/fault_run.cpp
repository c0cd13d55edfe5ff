#include "ops/chaos/fault_run.hpp"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <csignal>
#include <deque>

#include "base/error.hpp"
#include "cluster/state/survey.hpp"
#include "ops/chaos/active_fault.hpp"
#include "platform/process_setup.hpp"
#include "platform/real_env.hpp"

namespace halvard::chaos {
namespace {

constexpr Duration kReportPatience = 300ms;

bool among(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

std::vector<cluster::Process> targets_of(const cluster::Cluster& cluster,
                                         const FaultRunOptions& options) {
  if (cluster.host.empty()) {
    throw Error("chaos needs the client.toml in the data directory of this host's `halvard up`");
  }
  if (!options.instrument.empty()) cluster.facility.instrument(options.instrument);
  std::vector<cluster::Process> targets = cluster.facility.processes();
  std::erase_if(targets, [&](const cluster::Process& process) {
    const bool foreign = !options.instrument.empty() && !process.instrument.empty() &&
                         process.instrument != options.instrument;
    return foreign || process.host != cluster.host || !among(options.roles, process.role) ||
           (!options.names.empty() && !among(options.names, process.name()));
  });
  return targets;
}

std::vector<std::string> roles_of(const std::vector<cluster::Process>& processes) {
  std::vector<std::string> roles;
  for (const cluster::Process& process : processes) {
    if (!among(roles, process.role)) roles.push_back(process.role);
  }
  return roles;
}

class FaultRun {
 public:
  FaultRun(shell::RealEnv& env, const cluster::Cluster& cluster, const FaultRunOptions& options,
           const std::function<void(const std::string&)>& on_fault)
      : env_(env),
        cluster_(cluster),
        options_(options),
        on_fault_(on_fault),
        targets_(targets_of(cluster, options)),
        plan_(roles_of(targets_), options.kinds, options.seed),
        start_(env.now()) {
    draw();
  }

  uint64_t fired() const { return fired_; }
  bool over() const { return ended_ && active_.empty(); }

 private:
  struct Active {
    Address address;
    std::unique_ptr<ActiveFault> strike;
    Pending ending;
  };

  void draw() {
    const PlannedFault card = plan_.next();
    std::vector<cluster::Process> processes = targets_;
    std::erase_if(processes, [&](const auto& process) { return process.role != card.role; });
    surveying_ = cluster::start_survey(
        env_, cluster_, std::move(processes), kReportPatience,
        [this, card](cluster::Survey survey) {
          strike(card, std::move(survey.processes));
          const Duration due = options_.interval * ++turns_;
          ended_ = due >= options_.limit.value_or(Duration::max()) || fired_ == options_.count;
          if (!ended_) next_ = env_.after(start_ + due - env_.now(), [this] { draw(); });
        });
  }

  void strike(const PlannedFault& card, std::vector<cluster::Finding> candidates) {
    std::erase_if(candidates, [&](const cluster::Finding& one) {
      return !one.pid || std::ranges::count(active_, one.process.address(), &Active::address) > 0;
    });
    if (candidates.empty()) {
      spdlog::warn("there is no live {} to {}", card.role, name_of(card.kind));
      return;
    }
    const cluster::Finding& victim = plan_.choose(candidates);
    const Address address = victim.process.address();
    const int64_t time_ns = env_.wall_ns();
    auto strike =
        std::make_unique<ActiveFault>(env_, card.kind, pids_of(victim), cluster_.data_of(address));
    if (strike->pids().empty()) return;

    const Duration length = card.kind == Kind::kKill ? 0s : options_.length;
    const nlohmann::ordered_json record = {{"fault", ++fired_},
                                           {"time_ns", time_ns},
                                           {"kind", name_of(card.kind)},
                                           {"role", card.role},
                                           {"instrument", victim.process.instrument},
                                           {"name", victim.process.name()},
                                           {"state", victim.report.state},
                                           {"pids", strike->pids()},
                                           {"seconds", to_seconds(length)}};
    on_fault_(record.dump());
    if (card.kind == Kind::kKill) return;
    active_.push_back(
        {address, std::move(strike), env_.after(length, [this] { active_.pop_front(); })});
  }

  /// A node's workers are its children, wherever they were first placed.
  std::vector<int> pids_of(const cluster::Finding& victim) const {
    std::vector<int> pids = {*victim.pid};
    if (victim.process.role != "node") return pids;
    for (const Address& worker : cluster_.facility.addresses("worker", victim.process.instrument)) {
      const std::optional<int> pid = cluster_.pid_of(worker);
      if (pid && shell::parent_of(*pid) == victim.pid) pids.push_back(*pid);
    }
    return pids;
  }

  shell::RealEnv& env_;
  const cluster::Cluster& cluster_;
  const FaultRunOptions& options_;
  const std::function<void(const std::string&)>& on_fault_;
  std::vector<cluster::Process> targets_;
  Plan plan_;
  Instant start_;
  int64_t turns_ = 0;
  uint64_t fired_ = 0;
  /// Oldest first, which is the order of their ends.
  std::deque<Active> active_;
  bool ended_ = false;
  std::shared_ptr<void> surveying_;
  Pending next_;
};

}  // namespace

uint64_t run_storm(const cluster::Cluster& cluster, const FaultRunOptions& options,
                   const std::function<void(const std::string&)>& on_fault) {
  shell::RealEnv env("chaos", cluster.network());
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) env.on_signal(signal, [&] { env.stop(); });
  FaultRun storm(env, cluster, options, on_fault);
  env.run_until([&] { return storm.over(); });
  return storm.fired();
}

}  // namespace halvard::chaos
