#include "pipeline/ingest/checks/watermark_doubts.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace halvard::ingest {
namespace {

// A pulse ID far ahead may be a jump that the timing stream has not told of yet, so it waits.
// It is wild once timing has gone on without jumping, or after `kTimingSilence`, unless
// timing may be that far behind.
constexpr Duration kWildWait = 200ms;
constexpr Duration kAnnouncedJumpWait = 60s;
/// A watermark that rises by no more, or is no further ahead of timing, is not held against timing.
constexpr uint64_t kUsualStep = 8;

Duration two_periods(const Instrument& instrument) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(2 / instrument.pulse_hz));
}

/// Whether the batch's watermark leaps over pulses whose time has not come, by timing or by the
/// clock. It may be right, as timing may lag, but what the source sends next can show it wrong.
bool closes_early(const Instrument& instrument, const StreamState& state, const Batch& batch,
                  const TimingView& view, Instant arrived_at, Instant now) {
  const Pulse timing = view.closed_in(state.era);
  const Pulse present = std::max(timing + pulses_in(instrument, now - view.moved_at),
                                 state.reach + pulses_in(instrument, now - arrived_at));
  return timing != Pulse{} && !batch.jump && batch.closed > present + kUsualStep;
}

/// How long a source that is sending takes to show what it means.
Duration doubt_span(const Instrument& instrument) {
  return std::max<Duration>(1s, two_periods(instrument));
}

/// Whether a source that sends `later` has gone on from the watermark of `leap`, or left.
bool bears_out(const Batch& later, const Batch& leap) {
  return later.sign_off || reach_of(later) > leap.closed;
}

/// Whether the batch's watermark leaps at all, wherever timing is.
bool leaps(const StreamState& state, const Batch& batch) {
  const Pulse told = batch.has_events() ? std::max(state.reach, batch.pulse) : state.reach;
  return !batch.jump && batch.closed > told + kUsualStep;
}

/// Whether `later` has events of a pulse that `leap` leapt over.
bool shuts_out(const Batch& later, const Batch& leap, const StreamState& state) {
  const PulseRange leapt{state.reach, leap.closed - kUsualStep};
  return later.has_events() && !later.late && leapt.contains(later.pulse);
}

/// The pulses that a short leap closes unseen. None if the batch makes no such leap.
PulseRange short_leap(const StreamState& state, const Batch& batch) {
  const Pulse told = batch.has_events() ? std::max(state.reach, batch.pulse + 1) : state.reach;
  const bool meant = batch.jump || batch.sign_off || !batch.lost.empty();
  if (meant || leaps(state, batch) || batch.closed <= told + 1) return {};
  return {told, batch.closed};
}

/// How long a source takes to tell of its next pulse, if a leap over `leapt` is further than the
/// `time` since its last step explains. Otherwise 0.
Duration next_pulse_span(const Instrument& instrument, PulseRange leapt, Duration time) {
  if (leapt.end <= leapt.begin + 1 + pulses_in(instrument, time)) return {};
  return std::min<Duration>(1s, two_periods(instrument));
}

/// Whether a source that sends `later` cannot have meant the watermark of `leap`.
bool belies(const Batch& later, const Batch& leap, const StreamState& state) {
  const PulseRange leapt{state.closed, leap.closed - kUsualStep};
  return (later.has_events() && !later.late && leapt.contains(later.pulse)) ||
         (later.closed > state.closed && leapt.contains(later.closed)) ||
         std::ranges::any_of(later.readings,
                             [&](const Reading& one) { return leapt.contains(one.pulse); });
}

Doubt went_back(const Batch& leap) {
  return {fmt::format("pulse {} is wild: this source went on with earlier pulses", leap.closed - 1),
          true};
}

}  // namespace

/// `batch` is that of `arrival`, the first of `arrivals`.
struct WatermarkDoubts::Case {
  const StreamState& state;
  const std::deque<Arrival>& arrivals;
  const Arrival& arrival;
  const Batch& batch;
  Instant now;

  Duration waited() const { return now - arrival.at; }
  bool any_later(auto shows) const {
    return std::any_of(std::next(arrivals.begin()), arrivals.end(),
                       [&](const Arrival& later) { return shows(later.parcel.batch); });
  }
};

Doubt WatermarkDoubts::judge(const StreamState& state, const std::deque<Arrival>& arrivals,
                             Instant now) {
  const Arrival& arrival = arrivals.front();
  const Case held{state, arrivals, arrival, arrival.parcel.batch, now};
  if (!pace_ || pace_->at < timing_.moved_at) pace_ = {now, state.closed};
  Doubt doubt = judge_lead(held);
  if (!doubt.refused && closes_early(instrument_, state, held.batch, timing_, arrival.at, now)) {
    doubt = judge_early_close(held, std::move(doubt));
  }
  if (!has_events_) return doubt;
  if (doubt.cause.empty()) doubt = await_backlog(held);
  if (doubt.cause.empty()) doubt = await_next_pulse(held);
  return doubt;
}

void WatermarkDoubts::note_saved(const StreamState& state, const Arrival& arrival) {
  if (reach_of(arrival.parcel.batch) > state.reach) reached_at_ = arrival.at;
}

Doubt WatermarkDoubts::judge_lead(const Case& held) const {
  const StreamState& state = held.state;
  const Arrival& arrival = held.arrival;
  const Batch& batch = held.batch;
  const Instant now = held.now;
  const Pulse timing = timing_.closed_in(state.era);
  // The log shows only whole windows of timing, which may be anywhere in the next.
  const uint64_t lead =
      allowed_lead(instrument_) + (timing_.idle ? 0 : instrument_.window_pulses - 1);
  const Pulse reach = reach_of(batch);
  const auto wait_or_refuse = [&](bool overdue, Pulse least_timing) -> Doubt {
    if (!overdue ||
        (timing != Pulse{} && timing_.may_hide(instrument_, least_timing, arrival.at, now))) {
      return {fmt::format("Pulse {} is waiting for the timing system to jump there.", reach - 1)};
    }
    return {fmt::format("pulse {} is wild: this source is at pulse {}, and timing at {}", reach - 1,
                        state.closed, timing),
            true};
  };
  const Duration waited = held.waited();
  if (reach > std::max(state.closed + allowed_lead(instrument_), timing + lead)) {
    Duration limit = kTimingSilence;
    if (timing > arrival.timing && timing > state.reach) limit = kWildWait;
    if (batch.jump) limit = kAnnouncedJumpWait;
    return wait_or_refuse(waited >= limit, reach - lead);
  }

  // Small steps add up. Timing may be the one that is behind, and then waiting loses nothing.
  const Duration still = now - timing_.moved_at;
  const Pulse present = timing == Pulse{} ? timing : timing + pulses_in(instrument_, still);
  // An ingest that started while timing was away does not know for how long it has been.
  const Pulse paced = std::max(present, pace_->closed + pulses_in(instrument_, now - pace_->at));
  if (reach > paced + allowed_lead(instrument_)) {
    return {
        fmt::format("Pulse {} is waiting for its time, as the timing system stands at pulse {}.",
                    reach - 1, timing)};
  }
  if (timing_.idle || timing == Pulse{}) return {};
  if (still < kTimingSilence && reach > timing + lead) {
    return {fmt::format("Pulse {} is waiting for the timing system, which is at pulse {}.",
                        reach - 1, timing)};
  }
  // A source that was level with timing cannot have events of a pulse that is yet to come.
  const bool too_soon = batch.has_events() && !batch.jump && state.reach <= timing + kUsualSkew &&
                        batch.pulse > std::max(present, state.reach) + kUsualSkew;
  if (!too_soon) return {};
  return wait_or_refuse(std::min(waited, still) >= kTimingSilence, batch.pulse - kUsualSkew);
}

Doubt WatermarkDoubts::judge_early_close(const Case& held, Doubt lead) const {
  const Batch& batch = held.batch;
  if (held.any_later([&](const Batch& later) { return belies(later, batch, held.state); })) {
    return {fmt::format("pulse {} is wild: timing is at {}, and this source went on with earlier "
                        "pulses",
                        batch.closed - 1, timing_.closed),
            true};
  }
  // Silence bears nothing out: the source may be paused, with the events of those pulses.
  const bool meant = held.waited() >= doubt_span(instrument_) &&
                     (batch.sign_off ||
                      held.any_later([&](const Batch& later) { return bears_out(later, batch); }));
  if (!lead.cause.empty() || meant) return lead;
  return {fmt::format("The close of pulse {} is waiting for the timing system, which is at {}.",
                      batch.closed - 1, timing_.closed)};
}

/// After an outage timing is past a wrong leap already, but what belies it comes right behind it.
Doubt WatermarkDoubts::await_backlog(const Case& held) {
  if (!leaps(held.state, held.batch)) return {};
  if (held.any_later(
          [&](const Batch& later) { return shuts_out(later, held.batch, held.state); })) {
    return went_back(held.batch);
  }
  if (held.waited() >= kHoldPoll) return {};
  return {"A watermark is waiting for the batches behind it."};
}

/// Timing is too coarse to show a short leap wrong, and a source may lag it by more. Its own pace
/// and its next batch can.
Doubt WatermarkDoubts::await_next_pulse(const Case& held) const {
  const PulseRange leapt = short_leap(held.state, held.batch);
  if (leapt.empty()) return {};
  for (const Arrival& next : held.arrivals | std::views::drop(1)) {
    const Batch& later = next.parcel.batch;
    if (later.has_events() && !later.late && leapt.contains(later.pulse))
      return went_back(held.batch);
    if (bears_out(later, held.batch)) return {};
  }
  const Duration span = next_pulse_span(instrument_, leapt, held.arrival.at - reached_at_);
  if (held.waited() >= std::max(span, kHoldPoll)) return {};
  return {"A watermark is waiting for the batches behind it."};
}

}  // namespace halvard::ingest
