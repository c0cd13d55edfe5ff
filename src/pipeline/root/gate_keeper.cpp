#include "pipeline/root/gate_keeper.hpp"

#include "formats/sensor_of_reading.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "runtime/wall_clock_uses.hpp"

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
  bool any_waits = false;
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
    if (is_shut != cause.empty()) continue;
    const auto holds = [this](const auto& one) { return still_holds(one.first, one.second); };
    const bool waits = is_shut && !std::ranges::all_of(plan.gates, holds);
    any_waits = any_waits || waits;
    if (!waits) give(id, cause);
  }
  if (!any_waits) ahead_.clear();
}

std::pair<const Sensor*, SourceIndex> GateKeeper::find(const std::string& name) {
  const Revision& revision = frame_state_.settings.revision;
  if (!described_.contains(revision.version))
    described_ = {{revision.version, with_sensors_of(context_.instrument, revision)}};
  const Instrument& described = described_.at(revision.version);
  for (SourceIndex source = 0; source < described.sources.size(); ++source) {
    const std::vector<Sensor>& sensors = described.sources[source].sensors;
    const auto sensor = std::ranges::find(sensors, name, &Sensor::name);
    if (sensor != sensors.end()) return {&*sensor, source};
  }
  return {};
}

std::string GateKeeper::why_shut(const std::string& name, const Gate& gate) {
  const auto [sensor, source] = find(name);
  const auto& readings = frame_state_.readings;
  if (sensor == nullptr || source >= readings.size() || !readings[source].contains(name))
    return fmt::format("{} has no value", name);
  const Reading& reading = readings[source].at(name);
  if (!reading.valid || !is_of(reading, sensor->start.generation) || sensor->unit != gate.unit)
    return fmt::format("{} has no value", name);
  if (frame_state_.counted_before(source) + longest_sensor_lag(context_.instrument) <
      frame_state_.published)
    return fmt::format("{} is silent", context_.instrument.sources[source].name);
  if (!gate.range.contains(reading.value))
    return fmt::format("{} is {}{}{}", name, reading.value, gate.unit.empty() ? "" : " ",
                       gate.unit);
  const OpenDoubt* doubt = frame_state_.open_doubt(source, name);
  if (doubt == nullptr || gate.range.contains(doubt->values)) return {};
  return fmt::format("{} may have left its range", name);
}

// A wall clock that is wrong can only keep the gate shut until the next window with pulses.
bool GateKeeper::still_holds(const std::string& name, const Gate& gate) {
  const auto [sensor, source] = find(name);
  const Pulse counted = frame_state_.counted_before(source);
  const auto advance_soon = [this] { advancing_ = context_.env.after({}, [this] { advance(); }); };
  ReadingsAhead& ahead =
      ahead_.try_emplace(source, context_, source, counted, advance_soon).first->second;
  ahead.forget_before(counted);
  if (!ahead.keeps_to(gate.range, name, {counted, counted + context_.instrument.window_pulses}))
    return false;
  const std::optional<ReadingsAhead::Newest> newer = ahead.newest(name, counted);
  if (!ahead.has_caught_up() || (newer && !gate.range.contains(newer->values))) return false;
  const double limit_ns = sensor->stale_after_s * 1e9;
  const auto since = [this](int64_t time_ns) {
    return -static_cast<double>(measure_lead(context_.env, time_ns).count());
  };
  if (limit_ns == 0 || (newer && since(newer->read_ns) <= limit_ns)) return true;
  if (source >= frame_state_.last_pulses_gathered_ns.size()) return false;
  const double age_ns = ns_between(frame_state_.readings[source].at(name).read_ns,
                                   frame_state_.last_pulses[source].time_ns);
  return age_ns + since(frame_state_.last_pulses_gathered_ns[source]) <= limit_ns;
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
