#pragma once

#include <map>
#include <random>

#include "compute/fold/totals.hpp"
#include "formats/frame_commit.hpp"
#include "formats/log_entry.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::recount {

/// Two banks with gaps in their ids, a monitor, a sensor, and a histogram of every kind.
Instrument story_instrument();

/// An instrument's streams, made up without a cluster. The totals come from the workers' fold.
/// Each source sends a window's pulses last first, so that its entries are not in pulse order.
class Story {
 public:
  /// `instrument` outlives it.
  Story(const Instrument& instrument, size_t events_per_pulse);

  /// Adds windows outside any run.
  void idle(size_t windows);
  /// Adds a whole run. If `change` is set, it alters the settings halfway. `tamper` alters what
  /// the root commits.
  RunId run(size_t windows, const std::function<void(Settings&)>& change = {},
            const std::function<void(RunSummary&, Totals&)>& tamper = {});

  std::map<std::string, std::vector<log::Entry>> streams;
  /// By run.
  std::map<RunId, uint64_t> events;

 private:
  void add_window(RunSummary& run, Totals& totals);
  Window cut_window(const RunSummary& run);
  Tallies add_events(SourceIndex source, const Window& window, Totals& totals);
  void append(const std::string& stream, Bytes head, Bytes body = {});

  const Instrument& instrument_;
  size_t events_per_pulse_;
  Settings settings_;
  uint64_t recorded_version_ = 0;
  Offset settings_at_;
  Pulse next_{9100000002};
  RunId last_run_ = kNoRun;
  std::mt19937_64 random_{1};
};

}  // namespace halvard::recount
