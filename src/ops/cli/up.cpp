#include "ops/supervisor/up.hpp"

#include <fmt/core.h>

#include <csignal>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/presence.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/supervisor/host_drain.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/rollout.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/spreading.hpp"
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
  command.add_flag("--all", *all,
                   "On every host in turn, each of which reads its own copy of the file");
  auto at = std::make_shared<std::optional<uint64_t>>();
  command.add_option("--at", *at, "The first pulse under edited descriptions (default: the next)")
      ->type_name("PULSE");
  return [all, at, load = cluster_option(command)] {
    const cluster::Cluster cluster = load();
    shell::RealEnv env("reload", cluster.network());
    cluster::require_level(env, cluster.facility.host_names());
    const auto reload = [&env, &at](const std::string& host) {
      // It may have been silent so far.
      cluster::require_level(env, {host}, cluster::kHostPatience);
      const auto pulse = *at ? std::optional(Pulse{**at}) : std::nullopt;
      const std::string described = cluster::reload_host(env, host, pulse, [&host](size_t left) {
        fmt::print("{}: {} processes left to replace\n", host, left);
        std::fflush(stdout);
      });
      fmt::print("{}", described);
    };
    // Its own host goes first, whose file then says which others there are now.
    if (!cluster.host.empty()) reload(cluster.host);
    if (!*all && !cluster.host.empty()) return 0;
    const cluster::Cluster now = load();
    std::vector<std::string> reloaded;
    std::vector<std::string> silent;
    for (const std::string& host : now.facility.host_names()) {
      if (host == cluster.host) {
        reloaded.push_back(host);
      } else if (now.facility.is_replaced(host) && cluster::ask_hosts(now, {host}).empty()) {
        fmt::print("{} is away and replaced. It reads its file when it starts\n", host);
      } else if (cluster::ask_hosts(now, {host}, cluster::kHostPatience).empty()) {
        silent.push_back(host);
      } else {
        reload(host);
        reloaded.push_back(host);
      }
    }
    // A new host may have had its turn before any host that could admit it.
    for (const auto& [host, record] : cluster::ask_hosts(now, reloaded, cluster::kHostPatience)) {
      if (record.guessed) reload(host);
    }
    const auto [moved, differing] = cluster::spread_places(load(), reloaded);
    for (const std::string& host : moved) cluster::await_replacements(env, host, [](size_t) {});
    if (!silent.empty()) {
      throw Error(
          "these hosts do not answer, and were not reloaded: {}. Each reads its file when it "
          "starts",
          fmt::join(silent, ", "));
    }
    if (!differing.empty()) {
      throw Error(
          "these hosts do not take the others' places of the processes: {}. Give every host the "
          "same facility file, or see what their `halvard up` prints",
          fmt::join(differing, ", "));
    }
    cluster::part_etcd(env, cluster);
    return 0;
  };
}

const Subcommand kReload("reload",
                         "Apply a changed facility file or program, one process at a time",
                         define_reload);

}  // namespace
}  // namespace halvard::cli
