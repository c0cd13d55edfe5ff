// The program behind `halvard epics`. It stands apart so that nothing else needs EPICS's libraries.

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>
#include <future>
#include <thread>

#include "adapters/epics/program/access.hpp"
#include "adapters/epics/program/control.hpp"
#include "adapters/epics/program/forwarder.hpp"
#include "platform/files.hpp"
#include "platform/process_setup.hpp"

namespace halvard::epics {
namespace {

constexpr Duration kRefreshInterval = 100ms;
constexpr Duration kSurveyInterval = 1s;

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

/// What the cluster says of the sensors.
struct Survey {
  std::vector<SensorOfPv> sensors;
  /// Of the newest complete frame.
  uint64_t seq = 0;
  RunId run = kNoRun;
  /// Those that have no value at its end, unless the survey before saw the same frame.
  std::vector<std::string> without_value;
};

Survey survey(client::FiledApi& api, uint64_t seq_before) {
  Survey found{.seq = seq_before};
  const nlohmann::json description = api->get("?stale=false");
  for (const nlohmann::json& one : description.at("sensors")) {
    const std::chrono::duration<double> stale_after(one.value("stale_after_s", 0.0));
    found.sensors.push_back({one.at("name"), one.at("unit"), one.at("source"), one.value("pv", ""),
                             std::chrono::ceil<Duration>(stale_after)});
  }
  const nlohmann::json newest = api->get("/frames?last=3");
  for (const nlohmann::json& frame : newest.at("frames")) {
    if (!frame.at("complete") || frame.at("seq") <= seq_before) continue;
    found.seq = frame.at("seq");
    found.run = frame.at("run").is_null() ? kNoRun : frame.at("run").get<RunId>();
    found.without_value.clear();
    for (const nlohmann::json& gap : frame.at("sensor_gaps")) {
      if (gap.at("last_pulse") == frame.at("last_pulse"))
        found.without_value.push_back(gap.at("sensor"));
    }
  }
  return found;
}

/// It waits through any outage.
std::future<Survey> survey_after(Duration wait, client::FiledApi& api, uint64_t seq_before) {
  return std::async(std::launch::async, [wait, &api, seq_before] {
    for (std::this_thread::sleep_for(wait);; std::this_thread::sleep_for(kSurveyInterval)) {
      try {
        return survey(api, seq_before);
      } catch (const Error& error) {
        spdlog::warn("Waiting for the instrument's description: {}", error.what());
      }
    }
  });
}

void forward(Forwarder& forwarder, client::FiledApi& api, std::future<Survey>& next) {
  for (Instant tick_at = Instant::clock::now(); !stop;) {
    if (next.wait_until(tick_at) != std::future_status::ready) {
      forwarder.tick();
      tick_at = Instant::clock::now() + kTick;
      continue;
    }
    const Survey found = next.get();
    forwarder.follow(found.sensors);
    forwarder.restate(found.without_value, found.run);
    next = survey_after(kSurveyInterval, api, found.seq);
  }
  forwarder.sign_off();
}

[[noreturn]] void forward_until_stopped(const cluster::Cluster& cluster,
                                        const std::string& instrument, client::FiledApi& api) {
  Forwarder forwarder(cluster, instrument);
  std::future<Survey> next = survey_after(0s, api, 0);
  exit_after([&] { forward(forwarder, api, next); });
}

/// The words are the cluster's file, the instrument, the prefix, whether commands are allowed, a
/// file of access rules or nothing, and the hosts that are admitted or nothing.
[[noreturn]] void run(const std::vector<std::string>& words) {
  if (words.size() != 6) throw Error("run this program as 'halvard epics'");
  const cluster::Cluster cluster = cluster::load_cluster(words[0]);
  const std::string& instrument = words[1];
  const std::string& access_file = words[4];
  const std::string& hosts = words[5];
  client::FiledApi api(cluster, instrument);
  shell::start_logging("epics");
  for (const int signal : {SIGINT, SIGTERM})
    std::ignore = std::signal(signal, [](int) { stop = true; });
  if (access_file.empty() && hosts.empty()) {
    spdlog::info("No PVs are served, since --hosts names nobody who may read them.");
    forward_until_stopped(cluster, instrument, api);
  }
  const std::string rules = access_file.empty() ? rules_for_hosts(hosts, words[3] == "yes")
                                                : shell::read_file(access_file);
  Ioc ioc(words[2]);
  Display display(ioc, cluster, instrument);
  Control control(ioc, display, cluster, instrument);
  ioc.start(rules);
  const std::jthread refresher(exit_after, [&] {
    for (;; std::this_thread::sleep_for(kRefreshInterval)) display.refresh();
  });
  forward_until_stopped(cluster, instrument, api);
}

}  // namespace
}  // namespace halvard::epics

int main(int argc, char** argv) {
  halvard::epics::exit_after([&] { halvard::epics::run({argv + 1, argv + argc}); });
}
