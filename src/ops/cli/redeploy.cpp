#include <fmt/core.h>

#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/supervisor/host_drain.hpp"
#include "ops/supervisor/rollout.hpp"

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
  std::string host;
  bool undo = false;
};

void drain_host(shell::RealEnv& env, const cluster::Cluster& cluster, const Drain& drain) {
  cluster::drain_host(env, cluster, drain.host, !drain.undo);
  if (drain.undo) return fmt::print("restored {}\n", drain.host);
  cluster::await_drained(env, cluster, drain.host, [](const std::string& reason) {
    fmt::print("waiting: {}\n", reason);
    std::fflush(stdout);
  });
  fmt::print("drained {}; it can be taken out of the facility file\n", drain.host);
}

Action define_drain(CLI::App& command) {
  auto drain = std::make_shared<Drain>();
  CLI::Option* instrument =
      command.add_option("instrument", drain->instrument, "The instrument's name");
  instrument->needs(command.add_option("nodes", drain->nodes, "Such as node-07"));
  command.add_option("--host", drain->host, "Instead, a whole host, with its data")
      ->excludes(instrument);
  command.add_flag("--undo", drain->undo, "Give them their work back");
  return [drain, load = cluster_option(command)] {
    if (drain->host.empty() && drain->nodes.empty()) {
      throw Error("name an instrument and its nodes, or give --host");
    }
    const cluster::Cluster cluster = load();
    shell::RealEnv env("drain", cluster.network());
    if (!drain->host.empty()) {
      drain_host(env, cluster, *drain);
      return 0;
    }
    cluster::drain(env, cluster, drain->instrument, drain->nodes, !drain->undo);
    fmt::print("{} {}\n", drain->undo ? "restored" : "drained", fmt::join(drain->nodes, ", "));
    return 0;
  };
}

const Subcommand kDrain("drain", "Move the work of some nodes, or of a host, to the others",
                        define_drain);

}  // namespace
}  // namespace halvard::cli
