#include <algorithm>
#include <cmath>
#include <utility>

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/units.hpp"
#include "model/instrument/motors.hpp"
#include "serve/recount/run_readings.hpp"

namespace halvard::nexus {
namespace {

void describe_move(const Node& move, size_t part, const std::string& depends_on) {
  const std::array<std::vector<double>, 3> vectors{{{0, 0, 1}, {-1, 0, 0}, {0, 1, 0}}};
  move.set("transformation_type", part == 0 ? "translation" : "rotation")
      .set("units", part == 0 ? "m" : "deg")
      .set("depends_on", depends_on);
  move.set_numbers("vector", vectors.at(part));
}

}  // namespace

MotorLogs::MotorLogs(recount::History& history, const recount::Run& run, Instrument& instrument)
    : start_(format_time(run.summary.start_ns)) {
  const std::vector<NamedMotor> motors = motors_in(instrument);
  if (motors.empty()) return;
  auto points = recount::sensor_points(history, run);
  for (const auto& [name, source, motor] : motors) {
    Log log{motor};
    const auto add = [&](Pulse pulse, double value) {
      if (pulse <= run.begin()) {
        log.times.assign(1, 0);
        log.values.assign(1, value);
      } else if (!std::isnan(value) || !std::isnan(log.values.back())) {
        log.times.push_back(log_time(run, time_of_pulse(instrument, run, pulse)));
        log.values.push_back(value);
      }
    };
    add(run.begin(), NAN);
    bool placed = false;
    bool moved = false;
    for (const recount::SensorPoint& point : points[name]) {
      const Reading& reading = point.reading;
      const bool is_known = reading.valid && can_follow(motor, reading.value);
      add(reading.pulse, is_known ? motor.value_at(reading.value) : NAN);
      if (!is_known) continue;
      if (!std::exchange(placed, true) || reading.pulse <= run.begin())
        instrument.motor_positions[name] = log.motor.position = reading.value;
      moved = moved || !log.motor.stands_at(reading.value);
    }
    const bool has_gaps =
        std::ranges::any_of(log.values, [](double one) { return std::isnan(one); });
    if (moved || (placed && has_gaps)) logs_.push_back(std::move(log));
  }
  apply_motors(instrument);
}

std::string MotorLogs::write_moves(const Node& transformations, const Bank& bank) const {
  const auto moves_it = [&](const Log& log) { return moves(log.motor, bank); };
  std::string last = ".";
  if (std::ranges::none_of(logs_, moves_it)) return last;
  const auto chain = [&](const Node& move, size_t part) {
    describe_move(move, part, std::exchange(last, move.path()));
  };
  constexpr std::array kParts{"shift", "lift", "turn"};
  for (size_t part = kParts.size(); part-- > 0;) {
    const auto log = std::ranges::find_if(logs_, [&](const Log& one) {
      return moves_it(one) && static_cast<size_t>(one.motor.drives) ==
                                  static_cast<size_t>(Motor::Drives::kShift) + part;
    });
    if (log == logs_.end()) {
      chain(transformations.add_scalar(kParts.at(part), bank.arm.at(part)), part);
      continue;
    }
    const Node group = transformations.add_group(kParts.at(part), "NXlog");
    group.add("time", log->times).set("units", "s").set("start", start_);
    group.add("value", log->values).set("units", part == 0 ? "m" : "deg");
    chain(group, part);
  }
  // The pixels' offsets have the arm where it stood at the start, so that is undone first.
  for (size_t part = 0; part < kParts.size(); ++part) {
    chain(transformations.add_scalar(fmt::format("undo_{}", kParts.at(part)), -bank.arm.at(part)),
          part);
  }
  return last;
}

}  // namespace halvard::nexus
