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
          options.allow_commands ? "yes" : "no", options.access});
}

Action define_epics(CLI::App& command) {
  auto options = std::make_shared<EpicsArguments>();
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_option("--prefix", options->prefix,
                     "What its own PVs' names begin with; HALVARD:NAME: by default");
  CLI::Option* const allow =
      command.add_flag("--allow-commands", options->allow_commands,
                       "Let anyone who reaches the PVs start, stop and pause runs");
  command
      .add_option("--access", options->access,
                  "An EPICS access security file, whose group COMMAND says who may do that")
      ->check(CLI::ExistingFile)
      ->excludes(allow);
  return [options, load = cluster_option(command)]() -> int { epics(load(), *options); };
}

const Subcommand kEpics("epics",
                        "Read an instrument's sensors from EPICS, and show its runs as PVs",
                        define_epics);

}  // namespace
}  // namespace halvard::cli
