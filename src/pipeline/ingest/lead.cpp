#include "pipeline/ingest/lead.hpp"

#include <algorithm>

#include "pipeline/ingest/admission.hpp"

namespace halvard::ingest {
namespace {

// A pulse ID far ahead may be a jump that the timing stream has not told of yet, so it waits.
// It is wild once timing has gone on without jumping, or after `kTimingSilence`.
constexpr Duration kWildWait = 200ms;
constexpr Duration kAnnouncedJumpWait = 60s;
/// How many pulses apart two sources may be from delays alone.
constexpr uint64_t kUsualSkew = 64;
/// How much faster than `pulse_hz` says, by this host's clock, real pulses may come.
constexpr double kRateTolerance = 1.01;

uint64_t pulses_in(const Instrument& instrument, Duration time) {
  return static_cast<uint64_t>(to_seconds(time) * instrument.pulse_hz * kRateTolerance);
}

}  // namespace

Lead judge_lead(const Instrument& instrument, const StreamState& state, const Batch& batch,
                const TimingView& view, ArrivalTime arrival, PaceStart pace, Instant now) {
  const Pulse timing = view.closed_in(state.era);
  const Pulse reach = reach_of(batch);
  const auto wait_or_refuse = [&](bool refused) -> Lead {
    if (!refused) {
      return {fmt::format("Pulse {} is waiting for the timing system to jump there.", reach - 1)};
    }
    return {fmt::format("pulse {} is wild: this source is at pulse {}, and timing at {}", reach - 1,
                        state.closed, timing),
            true};
  };
  const Duration waited = now - arrival.at;
  if (reach > std::max(state.closed, timing) + allowed_lead(instrument)) {
    Duration limit = kTimingSilence;
    if (timing > arrival.timing && timing > state.reach) limit = kWildWait;
    if (batch.jump) limit = kAnnouncedJumpWait;
    return wait_or_refuse(waited >= limit);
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
  if (still < kTimingSilence && reach > timing + allowed_lead(instrument)) {
    return {fmt::format("Pulse {} is waiting for the timing system, which is at pulse {}.",
                        reach - 1, timing)};
  }
  // A source that was level with timing cannot have events of a pulse that is yet to come.
  const bool leaps = batch.has_events() && !batch.jump && state.reach <= timing + kUsualSkew &&
                     batch.pulse > std::max(present, state.reach) + kUsualSkew;
  return leaps ? wait_or_refuse(std::min(waited, still) >= kTimingSilence) : Lead{};
}

}  // namespace halvard::ingest
