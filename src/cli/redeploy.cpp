#include <fmt/core.h>

#include "cli/cluster_option.hpp"
#include "cli/command.hpp"
#include "cluster/rollout.hpp"

namespace halvard::cli {
namespace {

Action define_redeploy(CLI::App& command) {
  auto plan = std::make_shared<cluster::Redeployment>();
  command.add_option("instrument", plan->instrument, "The instrument's name")->required();
  command
      .add_option("--program", plan->program,
                  "The halvard program to run, by its path on the nodes' hosts")
      ->type_name("FILE");
  command.add_option("--batch", plan->batch, "How many at a time (default: one for every 8 nodes)")
      ->check(CLI::Range(1, 1000));
  return [plan, load = cluster_option(command)] {
    const cluster::Cluster cluster = load();
    shell::RealEnv env("redeploy", cluster.network());
    cluster::redeploy(env, cluster, *plan, [](size_t done, size_t all) {
      fmt::print("replaced {} of {} workers\n", done, all);
      std::fflush(stdout);
    });
    return 0;
  };
}

const Subcommand kRedeploy("redeploy", "Replace an instrument's workers, a few at a time, mid-run",
                           define_redeploy);

struct Drain {
  std::string instrument;
  std::vector<std::string> nodes;
  bool undo = false;
};

Action define_drain(CLI::App& command) {
  auto drain = std::make_shared<Drain>();
  command.add_option("instrument", drain->instrument, "The instrument's name")->required();
  command.add_option("nodes", drain->nodes, "Such as node-07")->required();
  command.add_flag("--undo", drain->undo, "Give them their work back");
  return [drain, load = cluster_option(command)] {
    const cluster::Cluster cluster = load();
    shell::RealEnv env("drain", cluster.network());
    cluster::drain(env, cluster, drain->instrument, drain->nodes, !drain->undo);
    fmt::print("{} {}\n", drain->undo ? "restored" : "drained", fmt::join(drain->nodes, ", "));
    return 0;
  };
}

const Subcommand kDrain("drain", "Move nodes' work to the instrument's other nodes", define_drain);

}  // namespace
}  // namespace halvard::cli
