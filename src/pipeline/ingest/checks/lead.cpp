#include "pipeline/ingest/checks/lead.hpp"

#include <algorithm>

#include "pipeline/ingest/checks/admission.hpp"

namespace halvard::ingest {
namespace {

// A pulse ID far ahead may be a jump that the timing stream has not told of yet, so it waits.
// It is wild once timing has gone on without jumping, or after `kTimingSilence`, unless
// timing may be that far behind.
constexpr Duration kWildWait = 200ms;
constexpr Duration kAnnouncedJumpWait = 60s;
/// How many pulses apart two sources may be from delays alone.
constexpr uint64_t kUsualSkew = 64;
/// A watermark that rises by no more, or is no further ahead of timing, is not held against timing.
constexpr uint64_t kUsualStep = 8;

Duration two_periods(const Instrument& instrument) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(2 / instrument.pulse_hz));
}

}  // namespace

bool closes_early(const Instrument& instrument, const StreamState& state, const Batch& batch,
                  const TimingView& view, Instant arrived_at, Instant now) {
  const Pulse timing = view.closed_in(state.era);
  const Pulse present = std::max(timing + pulses_in(instrument, now - view.moved_at),
                                 state.reach + pulses_in(instrument, now - arrived_at));
  return timing != Pulse{} && !batch.jump && batch.closed > present + kUsualStep;
}

Duration doubt_span(const Instrument& instrument) {
  return std::max<Duration>(1s, two_periods(instrument));
}

bool bears_out(const Batch& later, const Batch& leap) {
  return later.sign_off || reach_of(later) > leap.closed;
}

bool leaps(const StreamState& state, const Batch& batch) {
  const Pulse told = batch.has_events() ? std::max(state.reach, batch.pulse) : state.reach;
  return !batch.jump && batch.closed > told + kUsualStep;
}

bool shuts_out(const Batch& later, const Batch& leap, const StreamState& state) {
  const PulseRange leapt{state.reach, leap.closed - kUsualStep};
  return later.has_events() && !later.late && leapt.contains(later.pulse);
}

PulseRange short_leap(const StreamState& state, const Batch& batch) {
  const Pulse told = batch.has_events() ? std::max(state.reach, batch.pulse + 1) : state.reach;
  const bool meant = batch.jump || batch.sign_off || !batch.lost.empty();
  if (meant || leaps(state, batch) || batch.closed <= told + 1) return {};
  return {told, batch.closed};
}

Duration next_pulse_span(const Instrument& instrument, PulseRange leapt, Duration time) {
  if (leapt.end <= leapt.begin + 1 + pulses_in(instrument, time)) return {};
  return std::min<Duration>(1s, two_periods(instrument));
}

bool belies(const Batch& later, const Batch& leap, const StreamState& state) {
  const PulseRange leapt{state.closed, leap.closed - kUsualStep};
  return (later.has_events() && !later.late && leapt.contains(later.pulse)) ||
         (later.closed > state.closed && leapt.contains(later.closed)) ||
         std::ranges::any_of(later.readings,
                             [&](const Reading& one) { return leapt.contains(one.pulse); });
}

Lead judge_lead(const Instrument& instrument, const StreamState& state, const Batch& batch,
                const TimingView& view, ArrivalTime arrival, PaceStart pace, Instant now) {
  const Pulse timing = view.closed_in(state.era);
  // The log shows only whole windows of timing, which may be anywhere in the next.
  const uint64_t lead = allowed_lead(instrument) + (view.idle ? 0 : instrument.window_pulses - 1);
  const Pulse reach = reach_of(batch);
  const auto wait_or_refuse = [&](bool overdue, Pulse least_timing) -> Lead {
    if (!overdue ||
        (timing != Pulse{} && view.may_hide(instrument, least_timing, arrival.at, now))) {
      return {fmt::format("Pulse {} is waiting for the timing system to jump there.", reach - 1)};
    }
    return {fmt::format("pulse {} is wild: this source is at pulse {}, and timing at {}", reach - 1,
                        state.closed, timing),
            true};
  };
  const Duration waited = now - arrival.at;
  if (reach > std::max(state.closed + allowed_lead(instrument), timing + lead)) {
    Duration limit = kTimingSilence;
    if (timing > arrival.timing && timing > state.reach) limit = kWildWait;
    if (batch.jump) limit = kAnnouncedJumpWait;
    return wait_or_refuse(waited >= limit, reach - lead);
  }

  // Small steps add up. Timing may be the one that is behind, and then waiting loses nothing.
  const Duration still = now - view.moved_at;
  const Pulse present = timing == Pulse{} ? timing : timing + pulses_in(instrument, still);
  // An ingest that started while timing was away does not know for how long it has been.
  const Pulse paced = std::max(present, pace.closed + pulses_in(instrument, now - pace.at));
  if (reach > paced + allowed_lead(instrument)) {
    return {
        fmt::format("Pulse {} is waiting for its time, as the timing system stands at pulse {}.",
                    reach - 1, timing)};
  }
  if (view.idle || timing == Pulse{}) return {};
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

}  // namespace halvard::ingest
