#include "pipeline/ingest/state/sensor_gaps.hpp"

#include <functional>
#include <utility>

namespace halvard::ingest {

void join_sensors(StreamState& state, Pulse from) {
  const bool unwatched = std::exchange(state.sensors.unwatched, false);
  state.liveness.join({unwatched ? state.closed : from, from});
  state.liveness.start_at_once();
  state.sensors.suspended = false;
}

void keep_as_late(StreamState& state, Batch& batch) {
  for (Reading& reading : batch.readings) {
    if (reading.pulse >= state.closed) continue;
    if (reading.placement == Placing::kExact) reading.earliest = reading.latest = reading.pulse;
    if (reading.placement != Placing::kUnplaced) reading.placement = Placing::kLate;
    reading.pulse = state.closed;
  }
  std::optional<Pulse>& own = state.sensors.own_watermark;
  if (!own) return;
  for (PulseRange& lost : batch.lost) lost.begin = std::max(lost.begin, state.closed);
  std::erase_if(batch.lost, std::mem_fn(&PulseRange::empty));
  own = std::max(*own, batch.closed);
  if (*own > state.closed) own.reset();
}

void sign_sensors_off(StreamState& state, Batch& batch) {
  if (state.liveness.is_starting() || batch.interrupted) {
    std::optional<Pulse> first = batch.interrupted ? std::nullopt : state.liveness.first_told();
    for (const Reading& one : batch.readings)
      first = std::min(one.pulse, first.value_or(one.pulse));
    // A life that tells of no pulse does not end the gap before it.
    state.sensors.unwatched = !first && batch.closed <= state.closed;
    batch.closed = std::max(batch.closed, first.value_or(Pulse{}));
  }
  batch.closed = std::max(batch.closed, state.liveness.lost_end());
  for (const PulseRange& lost : batch.lost) batch.closed = std::max(batch.closed, lost.end);
  batch.closed = std::min(batch.closed, kPulseLimit - 1);
}

}  // namespace halvard::ingest
