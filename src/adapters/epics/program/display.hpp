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

  /// Shows the run that is held, or else the newest. Returns false, and leaves every PV invalid, if
  /// no gateway can vouch for an answer.
  bool refresh();
  /// A write has started this run, so that is what its writer will ask about.
  void note_start(RunId run);
  /// Shows a scan's finished point for a while, though others' runs may follow it at once. Returns
  /// as `refresh` does.
  bool hold(RunId run);
  /// After a start that failed, a scan must not take an earlier run's counts for its point's.
  void hide_newest_run();
  /// Why the last command failed, or nothing. A failure of the display's own requests takes its
  /// place while that lasts.
  void note_command(const std::string& failure);

 private:
  using Numbers = std::map<std::string, double>;

  void note_request(const std::string& failure);
  bool show_run(std::optional<RunId> run);
  /// Every region and monitor gets its PVs at once, since a scan connects before its first run.
  void name_numbers(const nlohmann::json& state);
  Numbers numbers_of(const nlohmann::json& run);
  void show(const Numbers& numbers, const nlohmann::json& run);

  Ioc& ioc_;
  std::mutex mutex_;
  client::FiledApi api_;
  std::set<std::string> number_names_;
  /// That of the description whose monitors are among them.
  std::optional<uint64_t> named_version_;
  RunId present_ = kNoRun;
  RunId hidden_ = kNoRun;
  /// Whether to hide the newest run, once a gateway tells which that is.
  bool hides_newest_ = false;
  /// The last that a write has started, and until when that is held.
  RunId started_ = kNoRun;
  Instant held_until_;
  /// Not `mutex_`, which is held while a gateway is waited for.
  std::mutex message_mutex_;
  std::string command_failure_;
};

}  // namespace halvard::epics
