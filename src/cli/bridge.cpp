#include "kafka/bridge.hpp"

#include <csignal>
#include <future>

#include "cli/cluster_option.hpp"
#include "cli/command.hpp"
#include "shell/process_setup.hpp"

namespace halvard::cli {
namespace {

struct Options {
  std::string instrument;
  std::string file;
  bool skip_lost = false;
};

std::atomic<bool> stop{false};  // NOLINT(*-avoid-non-const-global-variables)

/// Runs `work` on a thread of its own. Its end, for whatever reason, ends the other's too.
std::future<void> start(const std::function<void()>& work) {
  return std::async(std::launch::async, [work] {
    const std::shared_ptr<void> stopper(nullptr, [](void*) { stop = true; });
    work();
  });
}

int bridge(const cluster::Cluster& cluster, const Options& options) {
  const Instrument& instrument = cluster.facility.instrument(options.instrument);
  const kafka::Config config = kafka::load_config(options.file, instrument);
  shell::start_logging("bridge");
  shell::retain_freed_memory(shell::kUsualFreedMemory);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::ignore = std::signal(signal, [](int) { stop = true; });
  }
  std::vector<std::future<void>> jobs;
  if (!config.topics.empty()) {
    jobs.push_back(
        start([&] { kafka::run_bridge(cluster, instrument, config, options.skip_lost, stop); }));
  }
  if (!config.publish_topic.empty()) {
    jobs.push_back(start([&] { kafka::run_publisher(cluster, instrument, config, stop); }));
  }
  for (std::future<void>& job : jobs) job.get();
  return 0;
}

Action define(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_option("FILE", options->file, "The brokers and topics, as TOML")->required();
  command.add_flag("--skip-lost", options->skip_lost,
                   "Go on although Kafka has deleted messages that were not saved");
  return [options, load = cluster_option(command)] { return bridge(load(), *options); };
}

const Subcommand kBridge("bridge", "Take an instrument's data from Kafka, and publish frames to it",
                         define);

}  // namespace
}  // namespace halvard::cli
