#include <fmt/core.h>

#include "base/error.hpp"
#include "ops/chaos/fault_run.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"

namespace halvard::cli {
namespace {

template <class Target>
CLI::Option* add_seconds(CLI::App& command, const char* name, Target& target, const char* help) {
  const auto set = [&target](double seconds) {
    target = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  };
  return command.add_option_function<double>(name, set, help)
      ->type_name("SECONDS")
      ->check(CLI::Range(0.001, 1e7).description(""));
}

Action define_chaos(CLI::App& command) {
  auto load = cluster_option(command);
  auto options = std::make_shared<chaos::FaultRunOptions>();
  command.add_option("NAME", options->instrument, "Spare the other instruments' processes");
  command.add_option("--roles", options->roles, "Whom to strike; a node goes with its workers")
      ->delimiter(',')
      ->check(CLI::IsMember(chaos::role_names()));
  command.add_option("--only", options->names, "Strike only these processes, such as log-1")
      ->delimiter(',');
  command.add_option("--kinds", options->kinds, "What to do to them")
      ->delimiter(',')
      ->check(CLI::IsMember(chaos::kind_names()))
      ->capture_default_str();
  add_seconds(command, "--every", options->interval, "From one fault to the next (default: 5)");
  add_seconds(command, "--for", options->length, "How long each lasts, but a kill (default: 2)");
  add_seconds(command, "--seconds", options->limit, "Start no fault after this long");
  command.add_option("--count", options->count, "Stop after this many faults")
      ->check(CLI::PositiveNumber.description(""));
  command.add_option("--seed", options->seed, "The same seed gives the same faults");
  return [load, options] {
    const uint64_t fired = chaos::run_storm(load(), *options, [](const std::string& record) {
      fmt::print("{}\n", record);
      std::fflush(stdout);
    });
    if (fired == 0) throw Error("no fault fired: is the cluster running?");
    return 0;
  };
}

const Subcommand kChaos("chaos", "Kill, pause or slow this host's processes, on purpose",
                        define_chaos);

}  // namespace
}  // namespace halvard::cli
