#pragma once

#include "adapters/epics/program/display.hpp"
#include "base/thread_pool.hpp"

namespace halvard::epics {

/// Turns writes to PVs into commands, in the order in which they came.
class Control {
 public:
  /// Adds its PVs to an IOC that has not started.
  Control(Ioc& ioc, Display& display, const cluster::Cluster& cluster,
          const std::string& instrument);

 private:
  /// The PVs that a start goes by, as they were when it was written.
  struct Settings {
    std::map<std::string, double> limits;
    std::string monitor;
    std::string title;
    std::string fields;
  };

  Settings read_settings();
  static nlohmann::json start_command(const Settings& settings, bool needs_preset);
  /// Reports a failure of either the making or the giving, and then returns nothing.
  std::optional<nlohmann::json> give(const std::function<nlohmann::json()>& make);
  void start(const Settings& settings, bool until_finished, const Ioc::Done& done);
  bool await(RunId run);
  void report(const std::string& message);

  Ioc& ioc_;
  Display& display_;
  client::FiledApi command_api_;
  client::FiledApi waiting_api_;
  ThreadPool commands_{1};
  /// Another thread, so that a run can be stopped or paused while a write waits for it.
  ThreadPool waits_{1};
};

}  // namespace halvard::epics
