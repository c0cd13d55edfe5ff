#include "model/instrument/motors.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/needs.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/strict_table.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

using Drives = Motor::Drives;

struct Driven {
  std::string_view name;
  std::string_view unit;
  double least = 0;
  double most = 0;
  double tolerance = 0;
};

/// In the order of `Drives`.
constexpr std::array<Driven, 8> kDriven{{{"omega", "deg", -1e9, 1e9, 0.01},
                                         {"chi", "deg", -1e9, 1e9, 0.01},
                                         {"phi", "deg", -1e9, 1e9, 0.01},
                                         {"wavelength_start", "angstrom", 0, 1000, 0.001},
                                         {"incident_energy", "meV", 1e-6, 1e9, 0.001},
                                         {"shift", "m", -1000, 1000, 0.001},
                                         {"lift", "deg", -1e9, 1e9, 0.002},
                                         {"turn", "deg", -1e9, 1e9, 0.002}}};

struct MotorUnit {
  std::string_view name;
  std::string_view base;
  double scale = 1;
};

constexpr std::array<MotorUnit, 9> kMotorUnits{{{"deg", "deg"},
                                                {"degrees", "deg"},
                                                {"°", "deg"},
                                                {"rad", "deg", 57.29577951308232},
                                                {"angstrom", "angstrom"},
                                                {"Å", "angstrom"},
                                                {"meV", "meV"},
                                                {"m", "m"},
                                                {"mm", "m", 1e-3}}};

const Driven& driven_by(const Motor& motor) {
  return kDriven.at(static_cast<size_t>(motor.drives));
}

void drive(Instrument& instrument, const Motor& motor, double value) {
  const auto index = static_cast<size_t>(motor.drives);
  if (driven_by(motor).unit == "deg") value = std::remainder(value, 360);
  if (motor.drives <= Drives::kPhi) instrument.goniometer[index] = value;
  if (motor.drives == Drives::kIncidentEnergy && instrument.energy.incident > 0)
    instrument.energy.incident = value;
  if (std::optional<Band>& band = instrument.band; band && motor.drives == Drives::kBandStart) {
    if (band->end) *band->end += value - band->start;
    band->start = value;
  }
  for (Bank& bank : instrument.banks) {
    if (moves(motor, bank)) bank.arm.at(index - static_cast<size_t>(Drives::kShift)) = value;
  }
}

bool bears_on(const Instrument& instrument, const Motor& motor, const HistogramSpec& spec) {
  const std::optional<SourceIndex> monitor = instrument.find_source(spec.monitor);
  const bool is_timed = spec.axis || !spec.cuts.empty();
  if (motor.drives == Drives::kBandStart)
    return is_timed && !(monitor && instrument.sources[*monitor].whole_times);
  uint32_t needs = 0;
  for (const Axis& axis : spec.axes_and_cuts()) needs |= needs_of(axis);
  if (motor.drives <= Drives::kPhi) return (needs & kNeedUb) != 0;
  if (motor.drives == Drives::kIncidentEnergy) {
    return !monitor &&
           (needs & (kNeedEnergy | kNeedPlace | kNeedInelasticPlace | kNeedPeriodDistance)) != 0;
  }
  const bool by_path = (needs & kNeedPath) != 0 || (is_timed && instrument.band);
  if ((needs & (kNeedPlace | kNeedDifc)) == 0 && !(motor.drives == Drives::kShift && by_path))
    return false;
  return std::ranges::any_of(banks_of(instrument, spec),
                             [&](uint32_t bank) { return moves(motor, instrument.banks[bank]); });
}

std::optional<std::string> check_motor(const Instrument& instrument, const Motor& motor) {
  if ((motor.drives == Drives::kBandStart && !instrument.band) ||
      (motor.drives == Drives::kIncidentEnergy && instrument.energy.incident == 0)) {
    return fmt::format("the instrument must state a first '{}'", driven_by(motor).name);
  }
  for (const std::string& name : motor.banks) {
    if (std::ranges::count(instrument.banks, name, &Bank::name) == 0)
      return fmt::format("there is no bank '{:.64}'", name);
  }
  for (const Bank& bank : instrument.banks) {
    if (!moves(motor, bank)) continue;
    if (!has_positions(bank.placement)) return fmt::format("bank '{}' has no place", bank.name);
    if (bank.calibration.ramp || bank.calibration.table)
      return fmt::format("bank '{}' has a calibration, which holds at only one place", bank.name);
  }
  return std::nullopt;
}

/// What the description itself gives for each of `Drives` before `kShift`, or else NaN.
std::vector<double> stated_values(Instrument first, Parts parts) {
  first.motor_positions.clear();
  std::erase_if(parts, [](const auto& part) { return part.first.starts_with("position/"); });
  const Instrument stated = revised(std::move(first), parts);
  return {stated.goniometer[0], stated.goniometer[1], stated.goniometer[2],
          stated.band ? stated.band->start : NAN, stated.energy.incident};
}

/// Those of a reduction that drive a value in its trial band or goniometer.
std::vector<NamedMotor> motors_within(const Instrument& first, const Parts& own, Parts trial) {
  const bool has_band = trial.erase("band") > 0;
  const bool has_goniometer = trial.erase("goniometer") > 0;
  if (!has_band && !has_goniometer) return {};
  Revision others{.parts = own};
  revise(others, trial, /*from_file=*/false);
  std::vector<NamedMotor> motors = motors_in(revised(first, others.parts));
  std::erase_if(motors, [&](const NamedMotor& one) {
    const Drives drives = one.motor.drives;
    return drives <= Drives::kPhi ? !has_goniometer : drives != Drives::kBandStart || !has_band;
  });
  return motors;
}

/// Gives the value to the part that has what `drives` names, if that leaves it open. Returns
/// whether it did.
bool fill_in(Parts& trial, Drives drives, double value) {
  const auto part = trial.find(drives == Drives::kBandStart ? "band" : "goniometer");
  if (part == trial.end() || part->second.keys.empty()) return false;
  toml::table keys;
  try {
    keys = toml::parse(part->second.keys);
  } catch (const toml::parse_error& error) {
    throw Error("{}: {}", part->first, error.description());
  }
  if (drives == Drives::kBandStart) {
    if (keys["times_from"] == "own_pulse" || !keys.insert("wavelength_start", value).second)
      return false;
  } else {
    toml::value<double>* angle =
        keys["goniometer"][static_cast<size_t>(drives)].as_floating_point();
    if (angle == nullptr || !std::isnan(angle->get())) return false;
    *angle = value;
  }
  part->second.keys = (std::ostringstream() << keys << '\n').str();
  return true;
}

}  // namespace

std::optional<Motor> load_motor(const StrictTable& keys) {
  if (!keys.has("drives")) {
    for (const std::string_view key : {"banks", "offset", "tolerance"}) {
      if (keys.has(key)) keys.fail(key, fmt::format("'{}' needs 'drives'", key));
    }
    return std::nullopt;
  }
  const std::string name = keys.text("drives");
  const auto* driven = std::ranges::find(kDriven, name, &Driven::name);
  std::vector<std::string_view> choices;
  if (driven == kDriven.end()) {
    std::ranges::transform(kDriven, std::back_inserter(choices), &Driven::name);
    keys.fail("drives", fmt::format("no motor drives '{:.64}'; {}", name, suggest(name, choices)));
  }
  Motor motor{.drives = static_cast<Drives>(driven - kDriven.begin()),
              .banks = keys.texts("banks"),
              .offset = keys.number("offset", -1e6, 1e6, 0)};
  for (const MotorUnit& unit : kMotorUnits) {
    if (unit.base != driven->unit) continue;
    choices.push_back(unit.name);
    if (unit.name == keys.text("unit", "")) motor.scale = unit.scale;
  }
  if (motor.scale == 0) {
    keys.fail("drives", fmt::format("a sensor that drives {} needs the 'unit' {}", name,
                                    fmt::join(choices, " or ")));
  }
  if (keys.has("banks") && (motor.banks.empty() || motor.drives < Drives::kShift))
    keys.fail("banks", "'banks' names those that a motor drives by shift, lift or turn");
  motor.tolerance = keys.number("tolerance", 0, 1e6, driven->tolerance / motor.scale);
  return motor;
}

std::string_view driven_name(Drives drives) {
  return kDriven.at(static_cast<size_t>(drives)).name;
}

std::string_view driven_unit(Drives drives) {
  return kDriven.at(static_cast<size_t>(drives)).unit;
}

bool moves(const Motor& motor, const Bank& bank) {
  return motor.drives >= Drives::kShift &&
         (motor.banks.empty() || std::ranges::count(motor.banks, bank.name) > 0);
}

bool can_follow(const Motor& motor, double reading) {
  const double value = motor.value_at(reading);
  return value >= driven_by(motor).least && value <= driven_by(motor).most;
}

void apply_motors(Instrument& instrument) {
  for (Bank& bank : instrument.banks) bank.arm = {};
  for (SourceSpec& source : instrument.sources) {
    for (Sensor& sensor : source.sensors) {
      if (!sensor.motor) continue;
      Motor& motor = *sensor.motor;
      const auto recorded = instrument.motor_positions.find(sensor.name);
      const bool known =
          recorded != instrument.motor_positions.end() && can_follow(motor, recorded->second);
      motor.position = known ? recorded->second : NAN;
      motor.unwraps =
          instrument.band && (motor.drives == Drives::kBandStart || motor.drives == Drives::kShift);
      if (known) drive(instrument, motor, motor.value_at(motor.position));
    }
  }
}

std::vector<NamedMotor> motors_in(const Instrument& instrument) {
  std::vector<NamedMotor> motors;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const Sensor& sensor : instrument.sources[source].sensors) {
      if (sensor.motor) motors.push_back({sensor.name, source, *sensor.motor});
    }
  }
  std::ranges::sort(motors, {}, &NamedMotor::name);
  return motors;
}

std::optional<std::string> check_motors(const Instrument& instrument) {
  std::map<std::pair<Drives, std::string>, std::string> drivers;
  for (const auto& [name, source, motor] : motors_in(instrument)) {
    if (const auto cause = check_motor(instrument, motor))
      return fmt::format("sensor '{}' cannot drive {}: {}", name, driven_by(motor).name, *cause);
    std::vector<std::string> driven(motor.drives < Drives::kShift ? 1 : 0);
    for (const Bank& bank : instrument.banks) {
      if (moves(motor, bank)) driven.push_back(bank.name);
    }
    for (const std::string& what : driven) {
      const auto [other, is_first] = drivers.try_emplace({motor.drives, what}, name);
      if (is_first) continue;
      return fmt::format("sensors '{}' and '{}' both drive {}", other->second, name,
                         driven_by(motor).name);
    }
  }
  return std::nullopt;
}

std::optional<std::string> check_undriven(const Instrument& first, const Parts& before,
                                          const Parts& after, const Parts& given) {
  if (before == after && !given.contains("energy")) return std::nullopt;
  const std::vector<double> old = stated_values(first, before);
  const std::vector<double> wanted = stated_values(first, after);
  const std::vector<NamedMotor> earlier = motors_in(revised(first, before));
  for (const auto& [name, source, motor] : motors_in(revised(first, after))) {
    const auto index = static_cast<size_t>(motor.drives);
    // A band or a goniometer must repeat the stated value to change its others. An energy has none.
    const bool is_set = motor.drives == Drives::kIncidentEnergy && given.contains("energy") &&
                        !given.contains("sensor/" + name);
    if (index >= wanted.size() || (wanted[index] == old[index] && !is_set) ||
        std::ranges::count(earlier, name, &NamedMotor::name) == 0 ||
        motor.stands_at(wanted[index] / motor.scale - motor.offset)) {
      continue;
    }
    return fmt::format(
        "the sensor '{0}' drives {1}, so a value of {2} would have no effect; leave {1} {3}, "
        "and move the motor or change that sensor's 'offset' or 'drives'",
        name, driven_by(motor).name, wanted[index],
        is_set ? "out" : fmt::format("at {}", old[index]));
  }
  return std::nullopt;
}

std::optional<std::string> check_trial(const Instrument& first, const Parts& own,
                                       const Parts& trial) {
  for (const auto& [name, source, motor] : motors_within(first, own, trial)) {
    const bool of_band = motor.drives == Drives::kBandStart;
    if (Parts filled = trial; fill_in(filled, motor.drives, 0)) continue;
    // A trial that first makes it a motor must state the band's start, as a description must.
    if (of_band && !revised(first, own).band) continue;
    return fmt::format(
        "the sensor '{0}' drives {1}, so a trial value would have no effect; {2}, or try that "
        "sensor "
        "with another 'offset' or without 'drives'",
        name, driven_by(motor).name,
        of_band ? "leave wavelength_start out" : "give null for that angle");
  }
  return std::nullopt;
}

Parts with_driven_values(const Instrument& first, const Parts& own, Parts trial) {
  for (const NamedMotor& one : motors_within(first, own, trial)) {
    const double stated = stated_values(first, own).at(static_cast<size_t>(one.motor.drives));
    if (!std::isnan(stated)) fill_in(trial, one.motor.drives, stated);
  }
  return trial;
}

Parts with_any_driven_values(Parts trial) {
  for (const Drives drives : {Drives::kOmega, Drives::kChi, Drives::kPhi, Drives::kBandStart})
    fill_in(trial, drives, 0);
  return trial;
}

std::vector<std::string> motors_of(const Instrument& instrument, const HistogramSpec& spec) {
  std::vector<std::string> names;
  for (const NamedMotor& one : motors_in(instrument)) {
    if (bears_on(instrument, one.motor, spec)) names.push_back(one.name);
  }
  return names;
}

std::vector<std::string> motors_of_reduction(const Instrument& instrument, HistogramSpec spec) {
  if (!spec.axis) spec.set_axes({{Quantity::kTimeOfFlight, 0, 1, 1}});
  return motors_of(instrument, spec);
}

Parts with_motors_at(Parts parts, const std::map<std::string, double>& readings) {
  for (const auto& [name, reading] : readings)
    parts["position/" + name] = {fmt::format("position = {}\n", reading)};
  return parts;
}

}  // namespace halvard
