#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "formats/source_messages.hpp"
#include "pipeline/ingest/timeline/timing_view.hpp"
#include "storage/log/client.hpp"

namespace halvard::ingest {

/// Reads from the log where timing stopped or jumped while a source of sensors was away, so that
/// the readings of that time get their own pulses.
class TimingHistory {
 public:
  struct Found {
    /// As in a `Tick`.
    std::vector<source::PulseTime> pulses;
    /// When the last of them would have been saved with no delay, by the clock of timing's ingest.
    int64_t due_ns = 0;
  };

  /// It reads from `from`, a pulse with its era, until it is level with `timing`. `on_done` may
  /// destroy it. The references outlive it.
  TimingHistory(log::Client& log, const Instrument& instrument, const TimingView& timing,
                Pulse from, std::function<void(Found)> on_done);

 private:
  void take(const log::Delivery& entry);
  void note(source::PulseTime pulse);
  void finish();

  const Instrument& instrument_;
  const TimingView& timing_;
  Era era_;
  std::function<void(Found)> on_done_;
  /// As in a `Tick`, but for the latest pulse.
  std::vector<source::PulseTime> kept_;
  source::PulseTime latest_;
  /// As in `Found`, for that one.
  std::optional<int64_t> due_ns_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::ingest
