#include "ops/roles/node_process.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/state/survey.hpp"
#include "model/instrument/names.hpp"
#include "ops/supervisor/host_drain.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/supervisor.hpp"
#include "ops/supervisor/supervisor_order.hpp"
#include "pipeline/tree/node.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

class NodeProcess final : public Role {
 public:
  NodeProcess(shell::RealEnv& env, const Cluster& cluster, const Process& own)
      : cluster_(cluster),
        own_(own),
        node_(env, cluster.facility.instrument(own.instrument), cluster.roster(), own.index),
        supervisor_(env, {}, [this](const Process& worker, const auto& done) {
          const Report report = node_.report();
          const auto part = std::ranges::find(report.parts, worker.name(), &Report::name);
          done(Supervisor::Condition{part != report.parts.end() && part->state == "running"});
        }) {
    if (fs::exists(drain_marker(cluster, own.address())) ||
        std::ranges::count(cluster.facility.drained_nodes, own.address()) > 0) {
      node_.set_draining(true);
    }
    std::vector<Process> workers = cluster.facility.processes("worker", own.instrument);
    std::erase_if(workers,
                  [&](const Process& worker) { return node_of(cluster.facility, worker) != own; });
    supervisor_.supervise(
        cluster, workers,
        fs::exists(program_note()) ? fs::path(shell::read_file(program_note())) : own_program());
    take_orders(env, [this](const SupervisorOrder& order) { obey(order); });
  }

  Report report() const override {
    Report report = node_.report();
    supervisor_.add_to(report);
    for (Report& worker : report.parts) {
      worker.metrics.merge(observe(cluster_, address_in(own_.instrument, worker.name)).metrics);
    }
    return report;
  }

 private:
  /// It outlasts this process, so that a restart undoes no order.
  fs::path program_note() const {
    return workers_programs(cluster_.run_directory()) / flat_name(own_.address());
  }

  void obey(const SupervisorOrder& order) {
    switch (order.kind) {
      case SupervisorOrder::Kind::kReplaceWorker:
        if (!order.program.empty()) use_program(order.program);
        if (!supervisor_.replace(order.worker)) throw Error("{} is not its worker", order.worker);
        return;
      case SupervisorOrder::Kind::kDrain:
        shell::write_private_file(drain_marker(cluster_, own_.address()), "");
        spdlog::info("draining");
        return node_.set_draining(true);
      case SupervisorOrder::Kind::kUndrain:
        fs::remove(drain_marker(cluster_, own_.address()));
        spdlog::info("taking work again");
        return node_.set_draining(false);
      default:
        throw Error("that order is not for a node");
    }
  }

  void use_program(const fs::path& program) {
    if (!fs::is_regular_file(program) || ::access(program.c_str(), X_OK) != 0) {
      throw Error("{} is not a program on {}", program.string(), own_.host);
    }
    supervisor_.set_program(program);
    shell::make_private_directory(program_note().parent_path());
    shell::write_private_file(program_note(), program.string());
  }

  const Cluster& cluster_;
  Process own_;
  tree::Node node_;
  Supervisor supervisor_;
};

}  // namespace

std::unique_ptr<Role> make_node_process(shell::RealEnv& env, const Cluster& cluster,
                                        const Process& node) {
  return std::make_unique<NodeProcess>(env, cluster, node);
}

}  // namespace halvard::cluster
