#include "adapters/kafka/clocks.hpp"

#include <algorithm>
#include <cmath>

namespace halvard::kafka {
namespace {

/// Computers that are kept right differ by less. A pulse may also be announced a period ahead.
constexpr int64_t kComputersSlackNs = Duration(100ms).count();

}  // namespace

Clocks::Clocks(const Instrument& instrument, const Config& config, const Checkpoint& checkpoint)
    : config_(config),
      checkpoint_(checkpoint),
      lead_ns_(instrument.pulse_clock_lead.count()),
      slack_ns_(kComputersSlackNs + std::llround(1e9 / instrument.pulse_hz)) {}

void Clocks::begin(const Step& step) {
  now_ns_ = step.now_ns + lead_ns_;
  read_by_ns_ = step.read_by_ns == kNeverNs ? kNeverNs : step.read_by_ns + lead_ns_;
  reached_ns_ = newest_ns_ = 0;
  for (const Place& place : checkpoint_.places) {
    const bool has_pulses = config_.topics.at(place.partition.topic).has_pulses();
    if (!has_pulses || place.pulse_ns <= checkpoint_.progress.closed_ns) continue;
    reached_ns_ = reached_ns_ == 0 ? place.pulse_ns : std::min(reached_ns_, place.pulse_ns);
    newest_ns_ = std::max(newest_ns_, std::min(place.pulse_ns, step.horizon_ns));
  }
}

bool Clocks::is_contradicted(int64_t pulse_ns) const {
  return is_ahead(std::max(pulse_ns, reached_ns_));
}

int64_t Clocks::delay_ns(int64_t pulse_ns) const {
  return std::max<int64_t>(now_ns_ - std::max(pulse_ns, newest_ns_), 0);
}

/// Each pulse gets one, since the bridge does not know where runs begin that others have ordered.
void Clocks::mark(const PulseInfo& pulse, Yield& yield) {
  const bool was_told = std::exchange(was_contradicted_, is_contradicted(pulse.time_ns));
  if (!was_contradicted_) return;
  const auto cause = fmt::format(
      "pulses come {:.1f} s before their times, so starts, stops and readings may be that much "
      "early: correct pulse_clock_lead_s, or the clock of the bridge's computer",
      to_seconds(Duration(std::max(pulse.time_ns, reached_ns_) - read_by_ns_)));
  if (!was_told) yield.incidents.push_back({{0, -1}, "clock", cause, pulse.time_ns});
  yield.omissions.push_back({kTimingSource, pulse.pulse, 0, cause, pulse.pulse});
}

}  // namespace halvard::kafka
