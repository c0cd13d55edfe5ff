#include "adapters/nexus/beam.hpp"

#include <fmt/ranges.h>

#include <cmath>

#include "adapters/nexus/layout.hpp"
#include "base/error.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::nexus {
namespace {

std::optional<Node> stretch_of(const Recording& recording) {
  return recording.contents.entry.find(fmt::format("{}/period_0", kHistory));
}

std::string keys_in(const Node& stretch, std::initializer_list<const char*> keys) {
  std::string text;
  for (const char* key : keys) {
    const std::optional<Node> field = stretch.find(key);
    if (!field) continue;
    if (!field->holds_numbers()) {
      text += fmt::format("{} = {:?}\n", key, field->text());
    } else if (const std::vector<double> numbers = field->read<double>(); numbers.size() == 1) {
      text += fmt::format("{} = {}\n", key, numbers[0]);
    } else {
      text += fmt::format("{} = [{}]\n", key, fmt::join(numbers, ", "));
    }
  }
  return text;
}

std::string band_keys_in(const Node& stretch) {
  return keys_in(stretch, {"times_from", "wavelength_start", "wavelength_end", "pulse_stride",
                           "pulse_phase", "period_distance"});
}

/// An instrument with nothing but what those keys say.
Instrument beam_in(const Node& stretch) {
  return revised({}, {{"band", {band_keys_in(stretch)}}});
}

/// One of the recording's IDs whose neutrons the choppers let through, if that is known.
std::optional<uint64_t> used_pulse_of(const Recording& recording, const ReplayOptions& options) {
  if (options.used_pulse) return options.used_pulse;
  const std::optional<Band> band = exported_band(recording);
  if (!band || band->stride == 1 || recording.renumbering.empty()) return std::nullopt;
  const uint64_t first = recording.renumbering.begin()->first;
  return (band->phase + band->stride - first % band->stride) * recording.stride;
}

constexpr std::string_view kAdvice =
    "give --ignore-places to replay it by the instrument's description all the same";

bool follows_log(const Instrument& instrument, const Recording& recording, Motor::Drives drives) {
  return std::ranges::any_of(motors_in(instrument), [&](const NamedMotor& one) {
    return one.motor.drives == drives &&
           std::ranges::count(recording.sensors, one.name, &SensorLog::name) > 0;
  });
}

/// By key, what a description says of the beam and the crystal. Keys that it lacks are left out.
using BeamValues = std::map<std::string, std::vector<double>>;

constexpr std::array kBeamKeys{"wavelength_start", "wavelength_end",   "period_distance",
                               "incident_energy",  "final_energy",     "ub",
                               "goniometer",       "emission_delay_us"};
constexpr std::array kGoniometer{Motor::Drives::kOmega, Motor::Drives::kChi, Motor::Drives::kPhi};

BeamValues values_in(const Node& stretch) {
  BeamValues values;
  for (const char* key : kBeamKeys) {
    if (const auto field = stretch.find(key); field && field->size() > 0)
      values[key] = field->read<double>();
  }
  return values;
}

BeamValues values_in(const Instrument& instrument) {
  BeamValues values;
  if (const std::optional<Band>& band = instrument.band) {
    values["wavelength_start"] = {band->start};
    if (band->end) values["wavelength_end"] = {*band->end};
    if (band->period_distance_m) values["period_distance"] = {*band->period_distance_m};
  }
  if (instrument.emission_delay_us != 0)
    values["emission_delay_us"] = {instrument.emission_delay_us};
  if (instrument.energy.incident > 0) values["incident_energy"] = {instrument.energy.incident};
  if (instrument.energy.final > 0) values["final_energy"] = {instrument.energy.final};
  if (!instrument.ub.empty()) {
    values["ub"] = instrument.ub;
    values["goniometer"] = instrument.goniometer;
  }
  return values;
}

/// Leaves out what will follow the file's logs of motors, and a crystal that nothing is binned by.
BeamValues fixed_part(BeamValues values, const Instrument& instrument, const Recording& recording) {
  const auto is_driven = [&](Motor::Drives what) {
    return follows_log(instrument, recording, what);
  };
  if (is_driven(Motor::Drives::kIncidentEnergy)) values.erase("incident_energy");
  if (values.contains("wavelength_start") && is_driven(Motor::Drives::kBandStart)) {
    const double start = values.extract("wavelength_start").mapped()[0];
    if (const auto end = values.extract("wavelength_end"))
      values["band's width"] = {end.mapped()[0] - start};
  }
  const auto angles = values.extract("goniometer");
  if (instrument.ub.empty()) {
    values.erase("ub");
  } else if (angles && angles.mapped().size() == kGoniometer.size()) {
    for (size_t at = 0; const Motor::Drives drives : kGoniometer) {
      const double angle = angles.mapped()[at++];
      if (!is_driven(drives)) values[fmt::format("goniometer's {}", driven_name(drives))] = {angle};
    }
  }
  return values;
}

/// The first key of `stated` that `others` lacks, or has other values for.
std::optional<std::string> first_unlike(const BeamValues& stated, const BeamValues& others) {
  const auto agree = [](double a, double b) { return std::abs(a - b) <= 1e-9; };
  for (const auto& [key, values] : stated) {
    if (!others.contains(key) || !std::ranges::equal(values, others.at(key), agree)) return key;
  }
  return std::nullopt;
}

/// Whether a motor took it away from what any of the stretches states.
bool moves_within(const std::vector<Node>& stretches, Motor::Drives drives) {
  return std::ranges::any_of(stretches, [drives](const Node& stretch) {
    const std::optional<Node> log =
        stretch.find(fmt::format("{}/{}", kMotorLogs, driven_name(drives)));
    return log && log->attribute_number(kMotorMoves) == 1;
  });
}

bool crystal_changes(const std::vector<Node>& stretches) {
  for (const Motor::Drives drives : kGoniometer) {
    if (moves_within(stretches, drives)) return true;
  }
  const auto crystal_in = [](const Node& stretch) {
    BeamValues values = values_in(stretch);
    return BeamValues{{"ub", values["ub"]}, {"goniometer", values["goniometer"]}};
  };
  const BeamValues first = crystal_in(stretches.front());
  return std::ranges::any_of(stretches, [&](const Node& later) {
    return first_unlike(first, crystal_in(later)).has_value();
  });
}

void check_values(const Instrument& instrument, const Recording& recording,
                  const std::vector<Node>& stretches, const Note& note) {
  const auto fixed_in = [&](const auto& holder) {
    return fixed_part(values_in(holder), instrument, recording);
  };
  const BeamValues stated = fixed_in(stretches.front());
  for (const Node& stretch : stretches) {
    const BeamValues later = fixed_in(stretch);
    for (const auto& key : {first_unlike(stated, later), first_unlike(later, stated)}) {
      if (key) throw Error("the {} changes during the file's run; {}", *key, kAdvice);
    }
  }
  std::vector binned_by{Motor::Drives::kBandStart, Motor::Drives::kIncidentEnergy};
  if (!instrument.ub.empty())
    binned_by.insert(binned_by.end(), kGoniometer.begin(), kGoniometer.end());
  for (const Motor::Drives drives : binned_by) {
    if (moves_within(stretches, drives) && !follows_log(instrument, recording, drives))
      throw Error("the {} changes during the file's run; {}", driven_name(drives), kAdvice);
  }
  const BeamValues own = fixed_in(instrument);
  if (const std::optional<std::string> key = first_unlike(stated, own)) {
    throw Error("the file's {} is {}, but {} has {}; change its description, or {}", *key,
                fmt::join(stated.at(*key), ", "), instrument.name,
                own.contains(*key) ? fmt::format("{}", fmt::join(own.at(*key), ", ")) : "none",
                kAdvice);
  }
  for (const auto& [key, values] : own) {
    if (!stated.contains(key))
      note(fmt::format("the file states no {}, so that of {} is used", key, instrument.name));
  }
}

}  // namespace

std::string beam_keys_of(const Recording& recording, const Note& note) {
  const std::optional<Node> stretch = stretch_of(recording);
  if (!stretch) return "";
  std::string keys = band_keys_in(*stretch) +
                     keys_in(*stretch, {"emission_delay_us", "incident_energy", "final_energy"});
  const std::string crystal = keys_in(*stretch, {"ub", "goniometer"});
  const std::vector<Node> stretches = stretches_of(recording.contents.entry);
  if (crystal.empty() || stretches.empty() || !crystal_changes(stretches)) return keys + crystal;
  note(
      "the crystal changes during the file's run, so the draft has no ub; to bin by it, add ub "
      "and give the goniometer's sensors their 'drives'");
  return keys;
}

bool has_whole_times(const Recording& recording, const std::string& monitor) {
  const std::optional<Node> stretch = stretch_of(recording);
  return stretch && stretch->find(fmt::format("{}/{}", kWholeTimeMonitors, monitor));
}

std::optional<Band> exported_band(const Recording& recording) {
  const std::optional<Node> stretch = stretch_of(recording);
  return stretch ? beam_in(*stretch).band : std::nullopt;
}

void check_beam(const Instrument& instrument, const Recording& recording,
                const ReplayOptions& options, const Note& note) {
  const std::optional<Band>& own = instrument.band;
  if (own && own->stride > 1 && !used_pulse_of(recording, options)) {
    throw Error("{} uses one pulse in {}, and the file does not say which; give --used-pulse",
                instrument.name, own->stride);
  }
  if (own && own->period_distance_m > 0 && options.read.period)
    throw Error(
        "--period goes by the pulse that made a neutron, not by 'period_distance'; use "
        "--all-periods and a period axis");
  const std::vector<Node> stretches = stretches_of(recording.contents.entry);
  if (stretches.empty() || options.ignore_places) return;
  const auto fixed_beam_in = [&](const Node& stretch) {
    Instrument beam = beam_in(stretch);
    if (own && beam.band && follows_log(instrument, recording, Motor::Drives::kBandStart))
      std::tie(beam.band->start, beam.band->end) = std::tie(own->start, own->end);
    return beam;
  };
  const Instrument stated = fixed_beam_in(stretches.front());
  for (const Node& later : stretches) {
    if (fixed_beam_in(later).band != stated.band)
      throw Error("the choppers' band changes during the file's run; {}", kAdvice);
  }
  if (stated.whole_times && own)
    throw Error("the file's times count from each neutron's own pulse, but {} unwraps them; {}",
                instrument.name, kAdvice);
  const std::optional<Band>& band = stated.band;
  if (band &&
      (!own || own->start != band->start || own->stride != band->stride * recording.stride)) {
    throw Error(
        "the file has a wavelength_start of {} and a pulse_stride of {}, and {} has not; change "
        "its description, or {}",
        band->start, band->stride * recording.stride, instrument.name, kAdvice);
  }
  check_values(instrument, recording, stretches, note);
}

Pulse first_pulse_under(const Band& band, Pulse free, const Recording& recording,
                        const ReplayOptions& options) {
  const uint64_t used = used_pulse_of(recording, options).value_or(0);
  Pulse first = free + RecentPulses::kLags;
  while ((first.value + used) % band.stride != band.phase) ++first;
  return first;
}

std::vector<PulseInfo> pulses_before(Pulse first, const Recording& recording) {
  const std::optional<Node> stretch = stretch_of(recording);
  const std::optional<Node> field = stretch ? stretch->find(kEarlierPulses) : std::nullopt;
  const std::vector<uint32_t> rows = field ? field->read<uint32_t>() : std::vector<uint32_t>();
  const std::optional<Node> charged = stretch ? stretch->find(kEarlierCharges) : std::nullopt;
  std::vector<double> charges = charged ? charged->read<double>() : std::vector<double>();
  charges.resize(rows.size() / 3);
  std::vector<PulseInfo> pulses;
  for (size_t at = 0; at + 2 < rows.size(); at += 3) {
    const uint64_t back = rows[at] * recording.stride;
    if (back == 0 || back > RecentPulses::kLags) continue;
    pulses.push_back({.pulse = first - back,
                      .charge_uah = charges[at / 3],
                      .vetoed = rows[at + 1] != 0,
                      .period = rows[at + 2]});
  }
  return pulses;
}

std::vector<std::string> steady_motors(const Recording& recording) {
  const std::optional<Node> stretch = stretch_of(recording);
  const std::optional<Node> field = stretch ? stretch->find(kSteadyMotors) : std::nullopt;
  return field ? field->texts() : std::vector<std::string>();
}

}  // namespace halvard::nexus
