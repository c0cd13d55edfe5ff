// The program behind `halvard epics`. It stands apart so that nothing else needs EPICS's libraries.

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>
#include <future>

#include "adapters/epics/program/control.hpp"
#include "adapters/epics/program/forwarder.hpp"
#include "platform/files.hpp"
#include "platform/process_setup.hpp"

namespace halvard::epics {
namespace {

constexpr Duration kRefreshInterval = 100ms;
constexpr Duration kDescriptionInterval = 1s;

std::atomic<bool> stop{false};  // NOLINT(*-avoid-non-const-global-variables)

/// EPICS's threads are still running, and must not see anything destroyed.
[[noreturn]] void exit_after(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::exception& error) {
    std::ignore = std::fprintf(stderr, "halvard: %s\n", error.what());
    std::_Exit(1);
  }
  std::_Exit(0);
}

std::string access_rules(bool allow_commands, const std::string& file) {
  if (!file.empty()) return shell::read_file(file);
  return fmt::format("ASG(DEFAULT) {{ RULE(1, READ) }}\nASG(COMMAND) {{ RULE(1, READ) {} }}\n",
                     allow_commands ? "RULE(0, WRITE)" : "");
}

/// Waits through any outage.
std::vector<SensorOfPv> sensors_after(Duration wait, client::FiledApi& api) {
  for (;; wait = kDescriptionInterval) {
    std::this_thread::sleep_for(wait);
    try {
      const nlohmann::json description = api->get("?stale=false");
      std::vector<SensorOfPv> sensors;
      for (const nlohmann::json& one : description.at("sensors"))
        sensors.push_back({one.at("name"), one.at("unit"), one.at("source"), one.value("pv", "")});
      return sensors;
    } catch (const Error& error) {
      spdlog::warn("Waiting for the instrument's description: {}", error.what());
    }
  }
}

void forward(Forwarder& forwarder, client::FiledApi& api,
             std::future<std::vector<SensorOfPv>>& sensors) {
  while (!stop) {
    if (sensors.wait_for(kTick) == std::future_status::ready) {
      forwarder.follow(sensors.get());
      sensors = std::async(std::launch::async, sensors_after, kDescriptionInterval, std::ref(api));
    } else {
      forwarder.tick();
    }
  }
  forwarder.sign_off();
}

/// The words are the cluster's file, the instrument, the prefix, whether commands are allowed, and
/// a file of access rules or nothing.
[[noreturn]] void run(const std::vector<std::string>& words) {
  if (words.size() != 5) throw Error("run this program as 'halvard epics'");
  const cluster::Cluster cluster = cluster::load_cluster(words[0]);
  const std::string& instrument = words[1];
  client::FiledApi api(cluster, instrument);
  shell::start_logging("epics");
  Ioc ioc(words[2]);
  Display display(ioc, cluster, instrument);
  Control control(ioc, display, cluster, instrument);
  ioc.start(access_rules(words[3] == "yes", words[4]));
  for (const int signal : {SIGINT, SIGTERM})
    std::ignore = std::signal(signal, [](int) { stop = true; });
  const std::jthread refresher(exit_after, [&] {
    for (;; std::this_thread::sleep_for(kRefreshInterval)) display.refresh();
  });
  Forwarder forwarder(cluster, instrument);
  auto sensors = std::async(std::launch::async, sensors_after, 0s, std::ref(api));
  exit_after([&] { forward(forwarder, api, sensors); });
}

}  // namespace
}  // namespace halvard::epics

int main(int argc, char** argv) {
  halvard::epics::exit_after([&] { halvard::epics::run({argv + 1, argv + argc}); });
}
