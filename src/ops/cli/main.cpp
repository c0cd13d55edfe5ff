#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <fmt/core.h>

#include <map>

#include "base/levels.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/whole_numbers.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cli {
namespace {

struct Definition {
  std::string summary;
  Action (*define)(CLI::App&);
};

std::map<std::string, Definition>& definitions() {
  static std::map<std::string, Definition> all;
  return all;
}

int run(int argc, char** argv) {
  CLI::App app("Exact live data reduction for a pulsed neutron source.", "halvard");
  app.set_version_flag("--version", HALVARD_VERSION);
  app.require_subcommand(1);
  std::map<CLI::App*, Action> actions;
  for (const auto& [name, definition] : definitions()) {
    CLI::App* command = app.add_subcommand(name, definition.summary);
    if (definition.summary.empty()) command->group("");
    actions[command] = definition.define(*command);
  }
  read_whole_numbers_as_decimal(app);
  CLI11_PARSE(app, argc, argv);
  return actions.at(app.get_subcommands().front())();
}

}  // namespace

Subcommand::Subcommand(const char* name, const char* summary,
                       Action (*define)(CLI::App&)) noexcept {
  definitions()[name] = {summary, define};
}

}  // namespace halvard::cli

int main(int argc, char** argv) {
  halvard::shell::allow_many_files();
  halvard::shell::retain_freed_memory(halvard::shell::kUsualFreedMemory);
  // The standard output is for results.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("halvard"));
  int status = 1;
  try {
    status = halvard::cli::run(argc, argv);
  } catch (const std::exception& error) {
    // Whatever then seemed missing or silent is not.
    if (halvard::level_beyond() == 0) std::fprintf(stderr, "halvard: %s\n", error.what());
  }
  if (halvard::level_beyond() == 0) return status;
  std::fprintf(stderr,
               "halvard: the cluster works at format level %d, which this program lacks, so it "
               "could not read the answers. Use a newer program\n",
               halvard::level_beyond());
  return 1;
}
