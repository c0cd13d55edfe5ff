#pragma once

#include <mutex>
#include <set>

#include "adapters/epics/program/ioc.hpp"
#include "sdk/client/filed_api.hpp"

namespace halvard::epics {

/// Shows an instrument's newest run as PVs. Any thread may use it.
class Display {
 public:
  /// Adds its PVs to an IOC that has not started.
  Display(Ioc& ioc, const cluster::Cluster& cluster, const std::string& instrument);

  /// Shows `run`, or else the newest. Returns false, and leaves every PV invalid, if no gateway can
  /// vouch for an answer.
  bool refresh(std::optional<RunId> run = std::nullopt);
  /// After a start that failed, a scan must not take an earlier run's counts for its point's.
  void hide_present_run();

 private:
  using Numbers = std::map<std::string, double>;

  Numbers numbers_of(const nlohmann::json& run);
  void show(const Numbers& numbers, const nlohmann::json& run);

  Ioc& ioc_;
  std::mutex mutex_;
  client::FiledApi api_;
  std::set<std::string> number_names_;
  RunId present_ = kNoRun;
  RunId hidden_ = kNoRun;
};

}  // namespace halvard::epics
