#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/sister_program.hpp"

namespace halvard::cli {
namespace {

struct EpicsArguments {
  std::string instrument;
  std::optional<std::string> prefix;
  bool allow_commands = false;
  std::string access;
  std::string hosts;
};

/// Becomes the program of adapters/epics/program.
[[noreturn]] void epics(const cluster::Cluster& cluster, const EpicsArguments& options) {
  const std::filesystem::path program = sister_program("halvard-epics");
  if (!exists(program)) {
    throw Error(
        "this Halvard was built without EPICS: install micromamba or set EPICS_BASE, "
        "and build it again");
  }
  become({program, cluster.file, options.instrument,
          options.prefix.value_or(fmt::format("HALVARD:{}:", options.instrument)),
          options.allow_commands ? "yes" : "no", options.access,
          options.hosts.empty() && options.allow_commands ? "localhost" : options.hosts});
}

Action define_epics(CLI::App& command) {
  auto options = std::make_shared<EpicsArguments>();
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_option("--prefix", options->prefix,
                     "What its own PVs' names begin with; HALVARD:NAME: by default");
  CLI::Option* const hosts = command.add_option(
      "--hosts", options->hosts,
      "The hosts whose users may read its own PVs, with commas between; none by default");
  CLI::Option* const allow = command.add_flag(
      "--allow-commands", options->allow_commands,
      "Let the users of those hosts, or else of this one, start, stop and pause runs");
  command
      .add_option(
          "--access", options->access,
          "An EPICS access security file, whose groups DEFAULT and COMMAND say who may do what")
      ->check(CLI::ExistingFile)
      ->excludes(allow, hosts);
  return [options, load = cluster_option(command)]() -> int { epics(load(), *options); };
}

const Subcommand kEpics("epics",
                        "Read an instrument's sensors from EPICS, and show its runs as PVs",
                        define_epics);

}  // namespace
}  // namespace halvard::cli
