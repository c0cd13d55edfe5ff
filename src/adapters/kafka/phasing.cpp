#include "adapters/kafka/phasing.hpp"

#include <cmath>
#include <utility>

namespace halvard::kafka {
namespace {

/// A pulse that is further from a whole number of periods may as well be its neighbour.
constexpr double kMostDriftPeriods = 0.25;

}  // namespace

void Phasing::prepare(int64_t time_ns, bool has_messages, Yield& yield) {
  const uint64_t phasing = phasing_of(instrument_, config_);
  const bool was_in_phase = std::exchange(progress_.phasing, phasing) == phasing;
  const std::optional<Band>& band = instrument_.band;
  PhaseState& state = progress_.phase;
  if (phasing == 0 || !band) {
    state = {};
    return;
  }
  if (!was_in_phase) {
    skip_ids(*band, adopt_stated(*band), time_ns, yield);
  } else if (time_ns - progress_.last_pulse_ns > kMaxEmptyNs) {
    skip_ids(*band, {progress_.next_pulse - 1, progress_.last_pulse_ns}, time_ns, yield);
  }
  if (has_messages) {
    const int64_t heard_ns = std::exchange(state.heard_ns, time_ns);
    const int64_t unheard_ns =
        std::abs(time_ns - (heard_ns == 0 ? config_.used_pulse_ns : heard_ns));
    if (heard_ns != 0 && unheard_ns > kMaxEmptyNs) note_drift(unheard_ns);
    state.longest_unheard_ns = std::max(state.longest_unheard_ns, unheard_ns);
    if (heard_ns == 0 || is_too_long(unheard_ns)) state.unbroken_from_ns = time_ns;
  }
  if (state.has_drifted || is_too_long(state.longest_unheard_ns)) mark(time_ns, yield);
}

Anchor Phasing::adopt_stated(const Band& band) {
  const PhaseState former = std::exchange(progress_.phase, {});
  const int64_t used_ns = config_.used_pulse_ns;
  const bool is_unbroken = used_ns + (times_.period_ns() / 2) > former.unbroken_from_ns &&
                           used_ns - (times_.period_ns() / 2) < former.heard_ns;
  const std::optional<Pulse> used = is_unbroken ? times_.find(used_ns) : std::nullopt;
  if (!used) return {Pulse{band.phase}, used_ns};
  progress_.phase.heard_ns = former.heard_ns;
  return {Pulse{band.phase} + ((progress_.next_pulse - 1) - *used), progress_.last_pulse_ns};
}

void Phasing::skip_ids(const Band& band, Anchor known, int64_t time_ns, Yield& yield) {
  const int64_t periods = std::llround(periods_in(time_ns - known.time_ns));
  note_drift(time_ns - known.time_ns);
  progress_.phase.unbroken_from_ns = time_ns;
  const uint64_t wanted =
      static_cast<uint64_t>((periods % band.stride) + band.stride) + id_of(known.pulse);
  for (Pulse& next = progress_.next_pulse; id_of(next) % band.stride != wanted % band.stride;
       ++next) {
    yield.pulses.push_back({.info = {.pulse = next, .time_ns = time_ns}, .declared = false});
  }
}

void Phasing::note_drift(int64_t span_ns) {
  if (std::abs(std::remainder(periods_in(span_ns), 1)) > kMostDriftPeriods)
    progress_.phase.has_drifted = true;
}

double Phasing::periods_in(int64_t span_ns) const {
  return static_cast<double>(span_ns) * instrument_.pulse_hz / 1e9;
}

bool Phasing::is_too_long(int64_t span_ns) const {
  return periods_in(span_ns) * instrument_.pulse_hz_tolerance > kMostDriftPeriods;
}

/// The doubt lasts, so each pulse gets one, for whichever run has it.
void Phasing::mark(int64_t time_ns, Yield& yield) {
  const std::string cause =
      progress_.phase.has_drifted
          ? "the source has drifted, so the pulses in use may have the wrong phase: state a recent "
            "used_pulse_ns"
          : fmt::format(
                "the pulses in use may have the wrong phase, which was carried over {:.0f} s "
                "without messages: state a recent used_pulse_ns, or a pulse_hz_tolerance_ppm if "
                "the source keeps its rate closer than {:g} ppm",
                to_seconds(Duration(progress_.phase.longest_unheard_ns)),
                instrument_.pulse_hz_tolerance * 1e6);
  if (!std::exchange(was_told_, true))
    yield.incidents.push_back({{0, -1}, "pulse_rate", cause, time_ns});
  yield.omissions.push_back({kTimingSource, progress_.next_pulse, 0, cause, progress_.next_pulse});
}

}  // namespace halvard::kafka
