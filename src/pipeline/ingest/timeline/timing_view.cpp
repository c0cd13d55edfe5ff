#include "pipeline/ingest/timeline/timing_view.hpp"

#include <algorithm>
#include <utility>

namespace halvard::ingest {
namespace {

/// How much faster than `pulse_hz` says, by this host's clock, real pulses may come.
constexpr double kRateTolerance = 1.01;
/// Timing that loses or gains less on the clock is running steadily.
constexpr Duration kUsualDrift = 500ms;
/// How long after its end a prompt timing system may give a pulse.
constexpr Duration kGivingSlack = 100ms;
constexpr Duration kOffsetMemory = 60s;
/// Keeps sums of durations from overflowing after a leap of IDs.
constexpr Duration kLongestStep = std::chrono::years(50);

}  // namespace

uint64_t pulses_in(const Instrument& instrument, Duration time) {
  return static_cast<uint64_t>(std::max(0.0, to_seconds(time)) * instrument.pulse_hz *
                               kRateTolerance);
}

bool TimingView::follow(const Instrument& instrument, const Record& record, Instant now) {
  const bool first = !std::exchange(read_, true);
  const Instant written_at = date(record, now);
  // The first record may be of any age, and would make a backlog behind it look steady.
  const Duration held_up = first ? Duration{} : transit_.delay(record.given, now);
  if (record.closed == in_era(era, closed) && record.idle == idle) return false;
  const bool timed = !record.windows.empty() && !record.windows.back().pulses.empty();
  time_ns = timed ? record.windows.back().pulses.back().time_ns : 0;
  if (first && record.given) {
    found_closed_ = {id_of(record.closed)};
    found_given_ns_ = record.given->wall_ns;
  }
  if (time_ns > 0) last_time_ns_ = time_ns;
  found_running_ = (first || found_running_) && !(first ? record.idle : idle);
  const Duration age = std::max(Duration(record.given_age_ns), undated_backlog(instrument, record));
  delay = held_up + std::min(age, kLongestStep);
  const Pulse reached{id_of(record.closed)};
  if (era_of(record.closed) == era && closed != Pulse{}) {
    keep_pace(instrument, reached - closed, now);
  } else {
    steady_since_ = now;
    lag_ = Duration{};
    // This ingest has just started. Timing's clock may be ahead, so nothing tells how old that is.
    if (first) lag_.reset();
  }
  if (!first && era_of(record.closed) != era) restarted_at = written_at;
  closed = reached;
  era = era_of(record.closed);
  idle = record.idle;
  moved_at = now;
  seen_moving = !first;
  return true;
}

/// An ingest that has yet to see timing run steadily cannot tell whether these were a backlog, and
/// no later tick will.
Duration TimingView::undated_backlog(const Instrument& instrument, const Record& record) const {
  if (!record.idle || !found_running_ || lag_ || !record.given || last_time_ns_ == 0 ||
      record.given->wall_ns <= last_time_ns_) {
    return {};
  }
  const Duration period = instrument.window_period() / instrument.window_pulses;
  // The pulses since the first record took time. Times that allow less are by another clock.
  const Pulse reached{id_of(record.closed)};
  if (found_given_ns_ <= 0 || reached < found_closed_) return {};
  const double least_seconds = static_cast<double>(reached - found_closed_) / instrument.pulse_hz;
  const double told_seconds = to_seconds(Duration(last_time_ns_ - found_given_ns_));
  if (told_seconds <
      least_seconds - to_seconds(instrument.window_period() + 2 * period + kGivingSlack)) {
    return {};
  }
  return std::max(Duration(record.given->wall_ns - last_time_ns_) - period, Duration{});
}

/// A record may be read late, and its writer's clock may be wrong. The promptest of the recent
/// records tells by how much. A pause of any length leaves those from before it among them.
Instant TimingView::date(const Record& record, Instant now) {
  const Duration offset = now.time_since_epoch() - Duration(record.received_ns);
  if (now - offsets_since_ >= kOffsetMemory) {
    offsets_since_ = now;
    earlier_offset_ = std::exchange(least_offset_, offset);
  }
  least_offset_ = std::min(least_offset_, offset);
  return Instant(Duration(record.received_ns) + std::min(least_offset_, earlier_offset_));
}

Duration TimingView::age_of(int64_t received_ns, Instant now, int64_t wall_ns) const {
  if (!seen_moving) return Duration(wall_ns - received_ns);
  return now - Instant(Duration(received_ns) + std::min(least_offset_, earlier_offset_));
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
