#include "pipeline/root/gate_keeper.hpp"

#include "formats/sensor_of_reading.hpp"
#include "model/instrument/sensor_generations.hpp"

namespace halvard::root {
namespace {

constexpr Duration kGateOrderRest = 500ms;

/// In pulses. A source that is further behind says nothing of the present.
uint64_t longest_sensor_lag(const Instrument& instrument) {
  return static_cast<uint64_t>(instrument.pulse_hz) + instrument.window_pulses;
}

}  // namespace

void GateKeeper::advance() {
  std::erase_if(orders_, [](const auto& order) { return !order.second.step.waiting(); });
  for (const auto& [id, run] : frame_state_.runs) {
    const RunPlan& plan = run.plan;
    if (plan.gates.empty() || plan.cancelled ||
        plan.end.value_or(Pulse::max()) <= frame_state_.published) {
      continue;
    }
    std::string cause;
    for (const auto& [name, gate] : plan.gates) {
      if (cause.empty()) cause = why_shut(name, gate);
    }
    const auto last = orders_.find(id);
    if (last != orders_.end() && !last->second.answered) continue;
    const bool is_shut =
        last != orders_.end() ? last->second.shuts : (plan.held & PulseInfo::kGated) != 0;
    if (is_shut == cause.empty()) give(id, cause);
  }
}

std::string GateKeeper::why_shut(const std::string& name, const Gate& gate) {
  const Revision& revision = frame_state_.settings.revision;
  if (!described_.contains(revision.version))
    described_ = {{revision.version, with_sensors_of(context_.instrument, revision)}};
  const Instrument& described = described_.at(revision.version);
  const size_t sources = std::min(frame_state_.readings.size(), described.sources.size());
  for (SourceIndex source = 0; source < sources; ++source) {
    const SourceSpec& spec = described.sources[source];
    const auto sensor = std::ranges::find(spec.sensors, name, &Sensor::name);
    if (sensor == spec.sensors.end() || !frame_state_.readings[source].contains(name)) continue;
    const Reading& reading = frame_state_.readings[source].at(name);
    if (!reading.valid || !is_of(reading, sensor->start.generation) || sensor->unit != gate.unit)
      break;
    if (frame_state_.counted_before(source) + longest_sensor_lag(described) <
        frame_state_.published)
      return fmt::format("{} is silent", spec.name);
    if (gate.range.contains(reading.value)) return {};
    return fmt::format("{} is {}{}{}", name, reading.value, gate.unit.empty() ? "" : " ",
                       gate.unit);
  }
  return fmt::format("{} has no value", name);
}

void GateKeeper::give(RunId run, const std::string& cause) {
  using enum Command::Kind;
  Order& order = orders_[run] = {.shuts = !cause.empty()};
  order.step = commands_.send(
      {.kind = order.shuts ? kShutGate : kOpenGate, .by = "gate", .name = cause, .run = run},
      [this, &order](const CommandReply& /*reply*/) {
        order.answered = true;
        order.step = context_.env.after(kGateOrderRest, [this] { advance(); });
        advance();
      });
}

}  // namespace halvard::root
