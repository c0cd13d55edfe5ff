#include "pipeline/ingest/timeline/timing_history.hpp"

#include <cmath>
#include <utility>

namespace halvard::ingest {
namespace {

/// With each so many pulses kept, a pulse may be one more period out of step. That bounds them
/// however unsteady timing's times are.
constexpr double kKeptPerPeriodOfError = 4096;

}  // namespace

TimingHistory::TimingHistory(log::Client& log, const Instrument& instrument,
                             const TimingView& timing, Pulse from,
                             std::function<void(Found)> on_done)
    : instrument_(instrument), timing_(timing), era_(era_of(from)), on_done_(std::move(on_done)) {
  const auto on_gone = [this](const std::string& /*sentence*/) {
    kept_.clear();
    finish();
  };
  reader_ =
      log.read({.stream = instrument.stream_of(kTimingSource), .from = from, .on_gone = on_gone},
               [this](const log::Delivery& entry) { take(entry); });
}

void TimingHistory::take(const log::Delivery& entry) {
  const std::optional<Record> record = decode<Record>(entry.head);
  if (!record) return;
  const int64_t before_ns = latest_.time_ns;
  for (const Window& window : record->windows) {
    for (const PulseInfo& info : window.pulses) {
      if (era_of(info.pulse) == era_ && info.time_ns > 0) note({{id_of(info.pulse)}, info.time_ns});
    }
  }
  // Each pulse was due as long after the one before as their times say, but not after it came.
  const int64_t step_ns = latest_.time_ns - before_ns;
  const bool late = due_ns_ && step_ns >= 0 && step_ns < record->received_ns - *due_ns_;
  due_ns_ = late ? *due_ns_ + step_ns : record->received_ns;
  if (latest_.time_ns == 0) due_ns_.reset();
  if (record->closed >= in_era(timing_.era, timing_.closed)) finish();
}

void TimingHistory::note(source::PulseTime pulse) {
  const source::PulseTime before = std::exchange(latest_, pulse);
  // A clock was set back, or this time or the last is wrong. Earlier pulses are counted back to.
  if (pulse.time_ns < before.time_ns) return kept_.clear();
  if (!kept_.empty()) {
    const source::PulseTime& last = kept_.back();
    const double due = to_seconds(Duration(pulse.time_ns - last.time_ns)) * instrument_.pulse_hz;
    const double error = std::abs(due - static_cast<double>(pulse.pulse - last.pulse));
    if (error < 0.5 + static_cast<double>(kept_.size()) / kKeptPerPeriodOfError) return;
    if (before.pulse > last.pulse) kept_.push_back(before);
  }
  kept_.push_back(pulse);
}

void TimingHistory::finish() {
  if (!kept_.empty() && latest_.pulse > kept_.back().pulse) kept_.push_back(latest_);
  std::exchange(on_done_, {})({std::move(kept_), due_ns_.value_or(0)});
}

}  // namespace halvard::ingest
