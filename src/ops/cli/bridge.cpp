#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/sister_program.hpp"

namespace halvard::cli {
namespace {

struct BridgeArguments {
  std::string instrument;
  std::string file;
  bool skip_lost = false;
};

/// Becomes the program of adapters/kafka/bridge_main.cpp.
[[noreturn]] void bridge(const cluster::Cluster& cluster, const BridgeArguments& options) {
  std::vector<std::string> words{sister_program("halvard-bridge"), cluster.file, options.instrument,
                                 options.file};
  if (options.skip_lost) words.emplace_back("--skip-lost");
  become(std::move(words));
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
