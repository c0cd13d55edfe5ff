#include <unistd.h>

#include <system_error>

#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"

namespace halvard::cli {
namespace {

struct BridgeArguments {
  std::string instrument;
  std::string file;
  bool skip_lost = false;
};

/// Becomes the program of adapters/kafka/bridge_main.cpp, which lies beside this one.
[[noreturn]] void bridge(const cluster::Cluster& cluster, const BridgeArguments& options) {
  const std::string program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("halvard-bridge");
  execl(program.c_str(), program.c_str(), cluster.file.c_str(), options.instrument.c_str(),
        options.file.c_str(), options.skip_lost ? "--skip-lost" : nullptr, nullptr);
  throw Error("{} cannot be started: {}", program, std::generic_category().message(errno));
}

Action define_bridge(CLI::App& command) {
  auto options = std::make_shared<BridgeArguments>();
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_option("FILE", options->file, "The brokers and topics, as TOML")->required();
  command.add_flag("--skip-lost", options->skip_lost,
                   "Go on although Kafka has deleted messages that were not saved");
  return [options, load = cluster_option(command)]() -> int { bridge(load(), *options); };
}

const Subcommand kBridge("bridge", "Take an instrument's data from Kafka, and publish frames to it",
                         define_bridge);

}  // namespace
}  // namespace halvard::cli
