#include "pipeline/ingest/timeline/timing_view.hpp"

#include <algorithm>
#include <utility>

namespace halvard::ingest {
namespace {

/// How much faster than `pulse_hz` says, by this host's clock, real pulses may come.
constexpr double kRateTolerance = 1.01;
/// Timing that loses or gains less on the clock is running steadily.
constexpr Duration kUsualDrift = 500ms;
/// Keeps sums of durations from overflowing after a leap of IDs.
constexpr Duration kLongestStep = std::chrono::years(50);

}  // namespace

uint64_t pulses_in(const Instrument& instrument, Duration time) {
  return static_cast<uint64_t>(std::max(0.0, to_seconds(time)) * instrument.pulse_hz *
                               kRateTolerance);
}

bool TimingView::follow(const Instrument& instrument, const Record& record, Instant now) {
  const bool first = !std::exchange(read_, true);
  if (record.closed == in_era(era, closed) && record.idle == idle) return false;
  const Pulse reached{id_of(record.closed)};
  if (era_of(record.closed) == era && closed != Pulse{}) {
    keep_pace(instrument, reached - closed, now);
  } else {
    steady_since_ = now;
    lag_ = Duration{};
    // This ingest has just started. Timing's clock may be ahead, so nothing tells how old that is.
    if (first) lag_.reset();
  }
  if (first || era_of(record.closed) != era) era_seen_at = now;
  closed = reached;
  era = era_of(record.closed);
  idle = record.idle;
  moved_at = now;
  return true;
}

void TimingView::keep_pace(const Instrument& instrument, uint64_t step, Instant now) {
  const Duration gap = now - moved_at;
  const auto length = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      std::min(static_cast<double>(step) / instrument.pulse_hz, to_seconds(kLongestStep))));
  if (lag_) lag_ = std::max(*lag_ + gap - length, Duration{});
  if (step <= instrument.window_pulses) gain_ = std::max(gain_ + length - gap, Duration{});
  if (gain_ > instrument.window_period() + kUsualDrift) {
    gain_ = {};
    hurried_at_ = steady_since_ = now;
  }
  if (gap > instrument.window_period() + kUsualDrift) steady_since_ = now;
  if (now - steady_since_ >= kTimingSilence) lag_ = Duration{};
}

bool TimingView::may_hide(const Instrument& instrument, Pulse pulse, Instant moment,
                          Instant now) const {
  if (closed == Pulse{}) return false;
  if (!lag_ || (hurried_at_ && now - *hurried_at_ < kTimingSilence)) return true;
  return pulse <= closed + pulses_in(instrument, *lag_ + (moment - moved_at));
}

}  // namespace halvard::ingest
