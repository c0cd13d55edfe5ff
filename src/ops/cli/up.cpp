#include "ops/supervisor/up.hpp"

#include <fmt/core.h>

#include <csignal>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/presence.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/supervisor/reloading.hpp"
#include "ops/supervisor/spawn.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cli {
namespace {

void announce(const cluster::Cluster& cluster) {
  const std::string line = fmt::format("ready {}/\n", cluster.gateway_urls().front());
  // Nothing here may fail: whoever read the output may be long gone.
  std::fputs(line.c_str(), stdout);
  std::fflush(stdout);
  std::fputs(
      fmt::format("For other commands: export HALVARD_CLUSTER={}\n", cluster.file.string()).c_str(),
      stderr);
}

Action define_up(CLI::App& command) {
  auto options = std::make_shared<cluster::UpOptions>();
  options->version = HALVARD_VERSION;
  command.add_option("config", options->facility_file, "The facility file")
      ->required()
      ->type_name("FILE");
  command.add_option("--data", options->data, "Where to keep the data; the same directory resumes")
      ->required()
      ->type_name("DIR");
  command.add_option("--host", options->host,
                     "Which of the file's hosts to be (default: the one that is this machine)");
  command.add_flag("--adopt-disks", options->adopt_disks,
                   "If no host knows the cluster, carry on the one whose disks some still have");
  command.add_flag("--sources-ended", options->sources_ended,
                   "Upgrade though sources have not signed off, since their programs have ended");
  return [options] {
    shell::start_logging("up");
    std::signal(SIGPIPE, SIG_IGN);
    cluster::run_up(*options, announce);
    return 0;
  };
}

const Subcommand kUp("up", "Run this host's part of a cluster, until interrupted", define_up);

Action define_down(CLI::App& command) {
  return [load = cluster_option(command)] {
    const cluster::Cluster cluster = load();
    std::error_code absent;
    if (!std::filesystem::equivalent(cluster.file, cluster.data / cluster::kClientFile, absent))
      throw Error("this needs the client.toml in the host's data directory");
    if (const auto up = cluster.pid_of(cluster::kUpPresence)) cluster::ask_to_end(*up);
    shell::RealEnv env("down", cluster.network());
    for (int tries = 0; tries < 600 && cluster.pid_of(cluster::kUpPresence); ++tries) {
      env.run_for(50ms);
    }
    cluster::end_everything(cluster.run_directory());
    return 0;
  };
}

const Subcommand kDown("down", "Stop this host's processes, whether or not `up` is running",
                       define_down);

Action define_reload(CLI::App& command) {
  auto all = std::make_shared<bool>(false);
  command.add_flag("--all", *all, "On every host, in turns. Each reads its own copy of the file");
  auto at = std::make_shared<std::optional<uint64_t>>();
  command.add_option("--at", *at, "The first pulse under edited descriptions (default: the next)")
      ->type_name("PULSE");
  return [all, at, load = cluster_option(command)] {
    shell::RealEnv env("reload", load().network());
    cluster::reload_hosts(env, load,
                          {.all = *all,
                           .at = *at ? std::optional(Pulse{**at}) : std::nullopt,
                           .say = [](const std::string& lines) {
                             fmt::print("{}", lines);
                             std::fflush(stdout);
                           }});
    return 0;
  };
}

const Subcommand kReload("reload",
                         "Apply a changed facility file or program, one process at a time",
                         define_reload);

}  // namespace
}  // namespace halvard::cli
