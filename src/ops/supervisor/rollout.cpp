#include "ops/supervisor/rollout.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/state/survey.hpp"
#include "model/instrument/names.hpp"
#include "ops/supervisor/ask_each.hpp"
#include "ops/supervisor/edit_sender.hpp"
#include "ops/supervisor/host_drain.hpp"
#include "ops/supervisor/supervisor_order.hpp"

namespace halvard::cluster {
namespace {

constexpr uint32_t kNodesPerReplacement = 8;
constexpr Duration kPollPause = 100ms;
constexpr Duration kReturnLimit = 60s;

/// Each node's first worker, then each node's second, and so on.
std::vector<Process> workers_across_nodes(const Facility& facility, const std::string& instrument) {
  std::map<uint32_t, uint32_t> taken;
  std::multimap<uint32_t, Process> by_turn;
  for (const Process& worker : facility.processes("worker", instrument)) {
    by_turn.emplace(taken[node_of(facility, worker).index]++, worker);
  }
  std::vector<Process> workers;
  workers.reserve(by_turn.size());
  for (const auto& [turn, worker] : by_turn) workers.push_back(worker);
  return workers;
}

Finding find_worker(shell::RealEnv& env, const Cluster& cluster, const Process& worker) {
  return survey(env, cluster, {worker}).processes.front();
}

void await_return(shell::RealEnv& env, const Cluster& cluster, const Finding& old) {
  for (const Instant started = env.now();; env.run_for(kPollPause)) {
    const Finding now = find_worker(env, cluster, old.process);
    if (now.answered && now.pid != old.pid && now.report.state == "running") return;
    if (env.now() - started > kReturnLimit) {
      throw Error(
          "{} has not come back (it is {}), so the other workers are left as they are; see "
          "its node's log, and redeploy with a --program that works",
          old.process.name(), now.report.state);
    }
  }
}

}  // namespace

void redeploy(shell::RealEnv& env, const Cluster& cluster, const Redeployment& plan,
              const std::function<void(size_t done, size_t all)>& progress) {
  const uint32_t nodes = cluster.facility.instrument(plan.instrument).processes.nodes;
  const size_t batch = plan.batch != 0 ? plan.batch : std::max(1U, nodes / kNodesPerReplacement);
  const std::vector<Process> workers = workers_across_nodes(cluster.facility, plan.instrument);
  const std::string program =
      plan.program.empty() ? "" : std::filesystem::absolute(plan.program).string();
  for (size_t done = 0; done < workers.size();) {
    // The first goes alone, so that a broken program costs one worker.
    const size_t count = std::min(done == 0 ? 1 : batch, workers.size() - done);
    std::vector<Finding> replaced;
    for (const Process& worker : std::span(workers).subspan(done, count)) {
      replaced.push_back(find_worker(env, cluster, worker));
      give_order(env, node_of(cluster.facility, worker).address(),
                 {SupervisorOrder::Kind::kReplaceWorker, worker.address(), program});
    }
    for (const Finding& old : replaced) await_return(env, cluster, old);
    done += count;
    progress(done, workers.size());
  }
}

void drain(shell::RealEnv& env, const Cluster& cluster, const std::string& instrument,
           const std::vector<std::string>& nodes, bool draining) {
  const std::vector<Process> all =
      cluster.facility.processes("node", cluster.facility.instrument(instrument).name);
  for (const std::string& name : nodes) {
    if (std::ranges::count(all, name, &Process::name) > 0) continue;
    throw Error("{} has no '{}'; its nodes are {} to {}", instrument, name, all.front().name(),
                all.back().name());
  }
  const auto stays = [&](const Finding& node) {
    return node.answered && node.report.state == "running" &&
           std::ranges::count(nodes, node.process.name()) == 0;
  };
  if (draining && std::ranges::none_of(survey(env, cluster, all).processes, stays)) {
    throw Error("no other node of {} is at work, so its frames would stop", instrument);
  }
  std::vector<Address> addresses;
  addresses.reserve(nodes.size());
  for (const std::string& name : nodes) addresses.push_back(address_in(instrument, name));
  record_node_drain(env, cluster, addresses, draining);
  for (const Address& node : addresses) {
    give_order(env, node,
               {draining ? SupervisorOrder::Kind::kDrain : SupervisorOrder::Kind::kUndrain});
  }
}

std::string await_replacements(shell::RealEnv& env, const std::string& host,
                               const Insistence& insistence,
                               const std::function<void(size_t left)>& progress) {
  std::string described;
  for (std::optional<size_t> said; said != 0;) {
    if (said) env.run_for(kPollPause);
    auto reports = ask_each<Report>(env, {host}, ReportRequest{}, insistence);
    if (reports.empty()) throw Error("{}: it does not answer", supervisor_address(host));
    Report& report = reports.at(host);
    if (!report.problems.empty()) throw Error("{}: {}", host, fmt::join(report.problems, " "));
    const auto left = static_cast<size_t>(report.metrics["replacements_left"]);
    if (std::exchange(said, left) != left) progress(left);
    for (const Report& part : report.parts) {
      if (part.name == EditSender::kReportName) described = part.state;
    }
  }
  return described;
}

}  // namespace halvard::cluster
