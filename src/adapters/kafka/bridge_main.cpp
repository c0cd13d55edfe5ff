// The program behind `halvard bridge`. It stands apart so that the thousands of other processes
// do not load librdkafka.

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>
#include <future>

#include "adapters/kafka/bridge.hpp"
#include "adapters/kafka/client.hpp"
#include "adapters/nexus/present_instrument.hpp"
#include "base/error.hpp"
#include "platform/process_setup.hpp"

namespace halvard::kafka {
namespace {

std::atomic<bool> stop{false};     // NOLINT(*-avoid-non-const-global-variables)
std::atomic<bool> give_up{false};  // NOLINT(*-avoid-non-const-global-variables)

/// Runs `work` on a thread of its own. Its end, for whatever reason, ends the other's too.
std::future<void> start(const std::function<void()>& work) {
  return std::async(std::launch::async, [work] {
    const std::shared_ptr<void> stopper(nullptr, [](void*) { stop = true; });
    work();
  });
}

/// The file lacks what was changed through the API, and the description in force lacks the sensors
/// that are only planned. So this has the sensors of both.
Instrument instrument_to_play(const cluster::Cluster& cluster, const std::string& name) {
  Instrument played = cluster.instrument_to_send(name);
  const Instrument present = nexus::present_instrument(
      cluster, name, [](const std::string& note) { spdlog::warn("{}", note); });
  played.band = present.band;
  for (const SourceSpec& source : present.sources) {
    if (!played.find_source(source.name) && source.kind == SourceKind::kSensors)
      played.sources.push_back(source);
    for (SourceSpec& own : played.sources) {
      std::erase_if(own.sensors, [&](const Sensor& sensor) {
        return std::ranges::count(source.sensors, sensor.name, &Sensor::name) > 0;
      });
      if (own.name == source.name)
        own.sensors.insert(own.sensors.begin(), source.sensors.begin(), source.sensors.end());
    }
  }
  return played;
}

/// The words are the cluster's file, the instrument, the bridge's file, and maybe --skip-lost.
void run(const std::vector<std::string>& words) {
  if (words.size() < 3) throw Error("run this program as 'halvard bridge'");
  const cluster::Cluster cluster = cluster::load_cluster(words[0]);
  shell::start_logging("bridge");
  const Played played{instrument_to_play(cluster, words[1]), cluster.facility.instrument(words[1])};
  const Config config = load_config(words[2], played.now, played.described);
  const bool skip_lost = words.size() > 3 && words[3] == "--skip-lost";
  check_scram(config.properties);
  shell::retain_freed_memory(shell::kUsualFreedMemory);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::ignore = std::signal(signal, [](int) { stop = true; });
  }
  std::ignore = std::signal(SIGUSR1, [](int) { give_up = true; });
  std::vector<std::future<void>> jobs;
  if (!config.topics.empty()) {
    jobs.push_back(start([&] { run_bridge(cluster, played, config, skip_lost, stop, give_up); }));
  }
  if (!config.publish_topic.empty()) {
    jobs.push_back(start([&] { run_publisher(cluster, played.now, config, stop); }));
  }
  for (std::future<void>& job : jobs) job.get();
}

}  // namespace
}  // namespace halvard::kafka

int main(int argc, char** argv) {
  int status = 0;
  try {
    halvard::kafka::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    std::ignore = std::fprintf(stderr, "halvard: %s\n", error.what());
    status = 1;
  }
  // librdkafka's threads may still be running, and must not see statics destroyed.
  std::_Exit(status);
}
