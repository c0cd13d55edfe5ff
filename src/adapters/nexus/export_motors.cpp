#include "adapters/nexus/export_motors.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <utility>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/units.hpp"
#include "model/instrument/sensor_generations.hpp"

namespace halvard::nexus {
namespace {

void describe_move(const Node& move, size_t part, const std::string& depends_on) {
  const std::array<std::vector<double>, 3> vectors{{{0, 0, 1}, {-1, 0, 0}, {0, 1, 0}}};
  move.set("transformation_type", part == 0 ? "translation" : "rotation")
      .set("units", part == 0 ? "m" : "deg")
      .set("depends_on", depends_on);
  move.set_numbers("vector", vectors.at(part));
}

/// What drives that part of a bank's arm.
Motor::Drives drives_of_arm(size_t part) {
  return static_cast<Motor::Drives>(static_cast<size_t>(Motor::Drives::kShift) + part);
}

/// Those before `end` in any part of which it was not known to be at `value`.
PulseRanges pulses_away(const MotorLogs::Track& track, double value, Pulse end) {
  PulseRanges away;
  for (auto step = track.steps.begin(); step != track.steps.end(); ++step) {
    if (std::abs(step->value - value) <= step->tolerance) continue;
    const Pulse until = step + 1 == track.steps.end() ? end : step[1].pulse;
    add_range(away, {step->pulse, std::max(until, step->pulse + 1)});
  }
  return away;
}

/// A frame lists each motor that was away from its described place, or had no reading, while
/// neutrons that it may have were on their way.
std::vector<std::string> steady_before(offline::History& history, const offline::Run& run,
                                       const std::vector<NamedMotor>& motors) {
  std::vector<std::string> steady;
  const Settings* const settings = run.settings_of(run.begin());
  const std::optional<Frame> frame = offline::first_frame(history, run);
  if (settings == nullptr || !frame || !frame->complete) return steady;
  const Pulse earliest = run.begin() - std::min<uint64_t>(run.begin().value, RecentPulses::kLags);
  const std::optional<Revision> earlier = offline::revision_before(history, run, earliest);
  if (!earlier || earlier->version != settings->revision.version) return steady;
  for (const NamedMotor& one : motors) {
    if (one.motor.unwraps && frame->motors.contains(one.name) && !frame->strays.contains(one.name))
      steady.push_back(one.name);
  }
  return steady;
}

}  // namespace

const MotorLogs::Track::Step* MotorLogs::Track::first() const {
  const auto known =
      std::ranges::find_if(steps, [](const Step& one) { return !std::isnan(one.value); });
  return known == steps.end() ? nullptr : &*known;
}

bool MotorLogs::Track::has_gaps() const {
  return std::ranges::any_of(steps, [](const Step& one) { return std::isnan(one.value); });
}

bool MotorLogs::Track::leaves(double value) const {
  return std::ranges::any_of(
      steps, [value](const Step& one) { return std::abs(one.value - value) > one.tolerance; });
}

MotorLogs::MotorLogs(offline::History& history, const offline::Run& run, Instrument& instrument)
    : first_(history.instrument()), run_(run) {
  std::optional<uint64_t> version;
  std::vector<NamedMotor> motors = motors_in(instrument);
  for (const auto& [begin, end, settings] : periods_of(run)) {
    if (std::exchange(version, settings->revision.version) != settings->revision.version)
      motors = motors_in(with_sensors_of(first_, settings->revision));
    stretches_.push_back({{begin, end}, motors});
  }
  if (stretches_.empty()) stretches_.push_back({{run.begin(), run.end()}, motors});
  if (std::ranges::all_of(stretches_, [](const Stretch& one) { return one.motors.empty(); }))
    return;
  points_ = offline::sensor_points(history, run);
  if (instrument.band) steady_ = steady_before(history, run, stretches_.front().motors);
  for (const NamedMotor& one : motors_in(instrument)) {
    const Track track = track_of(one, {run.begin(), run.end()});
    if (const Track::Step* const start = track.first())
      instrument.motor_positions[one.name] = start->reading;
  }
  apply_motors(instrument);
}

void MotorLogs::write_steady(const Node& group) const {
  if (!steady_.empty()) group.add_texts(kSteadyMotors, steady_, {steady_.size()});
}

MotorLogs::Track MotorLogs::track_of(const NamedMotor& named, PulseRange pulses) const {
  const Motor& motor = named.motor;
  Track track{{{pulses.begin, NAN, NAN}}};
  const auto found = points_.find(named.name);
  if (found == points_.end()) return track;
  const std::vector<offline::SensorPoint>& points = found->second;
  auto point = std::ranges::upper_bound(
      points, pulses.begin, {}, [](const offline::SensorPoint& one) { return one.reading.pulse; });
  if (point != points.begin()) --point;
  for (; point != points.end() && point->reading.pulse < pulses.end; ++point) {
    const Reading& reading = point->reading;
    const double known = reading.valid && can_follow(motor, reading.value) ? reading.value : NAN;
    if (std::isnan(known) && std::isnan(track.steps.back().value)) continue;
    if (reading.pulse <= pulses.begin) track.steps.clear();
    track.steps.push_back({std::max(reading.pulse, pulses.begin), known, motor.value_at(known),
                           motor.tolerance * motor.scale});
  }
  return track;
}

MotorLogs::Track MotorLogs::track_of(const Bank& bank, Motor::Drives drives) const {
  Track whole;
  for (auto stretch = stretches_.begin(); stretch != stretches_.end(); ++stretch) {
    const PulseRange pulses{stretch == stretches_.begin() ? run_.begin() : stretch->pulses.begin,
                            stretch + 1 == stretches_.end() ? run_.end() : stretch[1].pulses.begin};
    const auto driver = std::ranges::find_if(stretch->motors, [&](const NamedMotor& one) {
      return one.motor.drives == drives && moves(one.motor, bank);
    });
    const Track part =
        driver == stretch->motors.end() ? Track{{{pulses.begin}}} : track_of(*driver, pulses);
    const double value = part.steps.front().value;
    const bool goes_on =
        !whole.steps.empty() && (std::isnan(value) ? std::isnan(whole.steps.back().value)
                                                   : value == whole.steps.back().value);
    whole.steps.insert(whole.steps.end(), part.steps.begin() + (goes_on ? 1 : 0), part.steps.end());
  }
  return whole;
}

double MotorLogs::position_for(const std::string& name, size_t period, double reading) const {
  std::optional<double> lagged;
  for (const Stretch& stretch : std::span(stretches_).subspan(period)) {
    const auto found = std::ranges::find(stretch.motors, name, &NamedMotor::name);
    if (found == stretch.motors.end()) break;
    const Motor& motor = found->motor;
    if (motor.stands_at(reading)) return motor.position;
    if (lagged && *lagged != motor.position) break;
    if (!std::isnan(motor.position)) lagged = motor.position;
  }
  return reading;
}

Node MotorLogs::write_log(const Node& parent, Motor::Drives drives, const Track& track) const {
  std::vector<double> times;
  std::vector<double> values;
  for (const Track::Step& step : track.steps) {
    times.push_back(log_time(run_, time_of_pulse(first_, run_, step.pulse)));
    values.push_back(step.value);
  }
  Node log = parent.add_group(std::string(driven_name(drives)), "NXlog");
  log.add("time", times).set("units", "s").set("start", format_time(run_.summary.start_ns));
  log.add("value", values).set("units", std::string(driven_unit(drives)));
  return log;
}

std::string MotorLogs::write_moves(const Node& transformations, const Bank& bank) const {
  std::map<size_t, Track> logs;
  for (size_t part = 0; part < bank.arm.size(); ++part) {
    Track track = track_of(bank, drives_of_arm(part));
    const Track::Step* const start = track.first();
    if (start != nullptr && (track.has_gaps() || track.leaves(start->value)))
      logs[part] = std::move(track);
  }
  std::string last = ".";
  if (logs.empty()) return last;
  const auto chain = [&](const Node& move, size_t part) {
    describe_move(move, part, std::exchange(last, move.path()));
  };
  for (size_t part = bank.arm.size(); part-- > 0;) {
    const Motor::Drives drives = drives_of_arm(part);
    chain(logs.contains(part)
              ? write_log(transformations, drives, logs.at(part))
              : transformations.add_scalar(std::string(driven_name(drives)), bank.arm.at(part)),
          part);
  }
  // The pixels' offsets have the arm where it stood at the start, so that is undone first.
  for (size_t part = 0; part < bank.arm.size(); ++part) {
    const std::string name = fmt::format("undo_{}", driven_name(drives_of_arm(part)));
    chain(transformations.add_scalar(name, -bank.arm.at(part)), part);
  }
  return last;
}

Instrument MotorLogs::at_start_of(size_t period, Instrument instrument) const {
  const Stretch& stretch = stretches_.at(period);
  for (const NamedMotor& one : stretch.motors) {
    const Track track = track_of(one, stretch.pulses);
    if (const Track::Step* const start = track.first())
      instrument.motor_positions[one.name] = position_for(one.name, period, start->reading);
  }
  apply_motors(instrument);
  return instrument;
}

void MotorLogs::write_beam_moves(const Node& group, size_t period,
                                 const Instrument& at_start) const {
  const auto& [pulses, motors] = stretches_.at(period);
  std::optional<Node> logs;
  PulseRanges lagging;
  for (const NamedMotor& one : motors) {
    const Motor::Drives drives = one.motor.drives;
    if (drives >= Motor::Drives::kShift || (drives <= Motor::Drives::kPhi && at_start.ub.empty()))
      continue;
    const Track track = track_of(one, pulses);
    const double position = track.first() != nullptr ? at_start.motor_positions.at(one.name) : NAN;
    const double stated = one.motor.value_at(position);
    const PulseRanges away = pulses_away(track, stated, pulses.end);
    if (away.empty()) continue;
    for (const PulseRange& range : away) add_range(lagging, range);
    if (!logs) logs = group.add_group(kMotorLogs, "NXcollection");
    write_log(*logs, drives, track)
        .set("sensor", one.name)
        .set_numbers(kMotorMoves, {track.leaves(stated) ? 1.0 : 0.0}, Number::kInt64);
  }
  if (logs) write_pulses(group, "lagging_pulses", lagging);
}

}  // namespace halvard::nexus
