#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.hpp"
#include "base/wall_clock.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/confirm.hpp"
#include "ops/cli/user_name.hpp"
#include "ops/supervisor/host_turns.hpp"
#include "ops/supervisor/installed_program.hpp"

namespace halvard::cli {
namespace {

using HostPrograms = std::map<std::string, cluster::ProgramReport>;

cluster::Cluster with_members_rights(cluster::Cluster cluster) {
  if (!cluster.credentials.member())
    throw Error("a token cannot do that; use the client.toml of a data directory");
  return cluster;
}

std::function<cluster::TurnOptions()> turn_options(CLI::App& command) {
  auto despite = std::make_shared<std::vector<std::string>>();
  auto limit_s = std::make_shared<uint32_t>(to_seconds(cluster::TurnOptions().limit));
  command.add_option("--despite", *despite, "Do not wait for problems that contain these words")
      ->type_name("WORDS")
      ->allow_extra_args(false)
      ->check([](const std::string& words) { return words.empty() ? "give some words" : ""; });
  command.add_option("--wait", *limit_s, "How long each step may take")
      ->type_name("SECONDS")
      ->capture_default_str()
      ->check(CLI::Range(1, 86400));
  return [despite, limit_s] {
    return cluster::TurnOptions{*limit_s * 1s, *despite, [](const std::string& line) {
                                  fmt::print("{}\n", line);
                                  std::fflush(stdout);
                                }};
  };
}

cluster::LevelRecord level_in_force(const HostPrograms& programs) {
  if (programs.empty()) throw Error("no host's `halvard up` says its format level");
  const auto level = [](const auto& one) { return one.second.level.level; };
  return std::ranges::max_element(programs, {}, level)->second.level;
}

void print_levels(const cluster::Facility& facility, const HostPrograms& programs) {
  const cluster::LevelRecord in_force = level_in_force(programs);
  std::map<std::string, std::vector<std::string>> hosts;
  for (const std::string& host : facility.host_names()) {
    const auto found = programs.find(host);
    if (found == programs.end()) {
      hosts["No answer"].push_back(host);
      continue;
    }
    const cluster::ProgramReport& one = found->second;
    hosts[fmt::format("Version {}, with {}{}", one.version,
                      one.oldest == one.newest
                          ? fmt::format("level {}", one.newest)
                          : fmt::format("levels {} and {}", one.oldest, one.newest),
                      one.outdated ? ", and yet to be upgraded" : "")]
        .push_back(host);
  }
  for (const auto& [what, names] : hosts) fmt::print("{}: {}\n", what, fmt::join(names, ", "));
  fmt::print("Format level {} is in force{}.\n", in_force.level,
             in_force.by.empty() ? "" : ": " + in_force.sentence());
  const auto has_next = [&](const auto& one) { return one.second.newest > in_force.level; };
  if (std::ranges::all_of(programs, has_next))
    fmt::print("You can go back to the earlier program until you give `halvard level --raise`.\n");
}

void print_levels_as_json(const HostPrograms& programs) {
  const cluster::LevelRecord in_force = level_in_force(programs);
  nlohmann::ordered_json all{{"level", in_force.level}, {"by", {}}, {"time_ns", {}}};
  if (!in_force.by.empty()) all.update({{"by", in_force.by}, {"time_ns", in_force.time_ns}});
  for (const auto& [host, one] : programs) {
    all["hosts"].push_back({{"host", host},
                            {"version", one.version},
                            {"oldest", one.oldest},
                            {"newest", one.newest},
                            {"level", one.level.level},
                            {"outdated", one.outdated}});
  }
  fmt::print("{}\n", all.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

Action define_upgrade(CLI::App& command) {
  return [options = turn_options(command), load = cluster_option(command)] {
    const cluster::Cluster cluster = with_members_rights(load());
    shell::RealEnv env("upgrade", cluster.network());
    cluster::upgrade_hosts(env, cluster, options());
    print_levels(cluster.facility, cluster::ask_programs(env, cluster.facility.host_names()));
    return 0;
  };
}

const Subcommand kUpgrade("upgrade", "Put each host's installed program to work, hosts in turn",
                          define_upgrade);

Action define_reboot(CLI::App& command) {
  auto hosts = std::make_shared<std::vector<std::string>>();
  auto with = std::make_shared<std::string>();
  command.add_option("hosts", *hosts, "Only these (default: all)");
  command.add_option("--with", *with, "A shell command that reboots {host} (default: you do)")
      ->type_name("COMMAND");
  return [hosts, with, options = turn_options(command), load = cluster_option(command)] {
    if (!with->empty() && with->find("{host}") == std::string::npos)
      throw Error("the command of --with must say which host, by {{host}}");
    const cluster::Cluster cluster = with_members_rights(load());
    shell::RealEnv env("reboot", cluster.network());
    cluster::reboot_hosts(env, cluster, options(), *with, *hosts);
    fmt::print("The hosts are back at work.\n");
    return 0;
  };
}

const Subcommand kReboot("reboot", "Reboot the hosts in turn, each after it has handed work over",
                         define_reboot);

struct LevelArguments {
  bool raise = false;
  bool yes = false;
  bool json = false;
};

void raise_to_common_level(shell::RealEnv& env, const cluster::Cluster& cluster, bool yes) {
  const HostPrograms programs = cluster::ask_programs(env, cluster.facility.host_names());
  const Level level = cluster::common_level(cluster.facility, programs);
  if (level <= level_in_force(programs).level) {
    const auto lacks = [&](const auto& one) { return one.second.newest == level; };
    if (std::ranges::all_of(programs, lacks)) return;
    throw Error("the program on {} has no level above {}; install the new one, and upgrade",
                std::ranges::find_if(programs, lacks)->first, level);
  }
  if (!yes) {
    confirm(fmt::format("No program without format level {} will run here again.", level),
            "raised");
  }
  cluster::order_level(env, cluster, {level, user_name(), system_ns()});
  // Each process looks at its host's record once a second, and the next command may need the level.
  std::this_thread::sleep_for(1500ms);
}

Action define_level(CLI::App& command) {
  auto given = std::make_shared<LevelArguments>();
  CLI::Option* raise = command.add_flag("--raise", given->raise,
                                        "Put the programs' newest level in force, for good");
  command.add_flag("--yes", given->yes, "Do not ask")->needs(raise);
  command.add_flag("--json", given->json, "Print JSON");
  return [given, load = cluster_option(command)] {
    const cluster::Cluster cluster = with_members_rights(load());
    shell::RealEnv env("level", cluster.network());
    if (given->raise) raise_to_common_level(env, cluster, given->yes);
    const HostPrograms programs = cluster::ask_programs(env, cluster.facility.host_names());
    given->json ? print_levels_as_json(programs) : print_levels(cluster.facility, programs);
    return 0;
  };
}

const Subcommand kLevel("level", "Show the hosts' programs and the format level, or raise that",
                        define_level);

/// `halvard up` asks a newly installed program this before it runs it.
Action define_fitness(CLI::App& command) {
  auto file = std::make_shared<std::string>();
  command.add_option("config", *file)->required();
  return [file] {
    try {
      cluster::load_facility(*file);
    } catch (const Error& error) {
      fmt::print("{}", error.what());
      return 1;
    }
    fmt::print("{}\n", cluster::fitness_line(program_levels()));
    return 0;
  };
}

const Subcommand kFitness("fitness", "", define_fitness);

}  // namespace
}  // namespace halvard::cli
