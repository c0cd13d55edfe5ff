#include "adapters/nexus/fit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>

#include "adapters/nexus/beam.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/movement.hpp"
#include "adapters/nexus/places.hpp"
#include "formats/batch.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/unit_conversion.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::nexus {
namespace {

/// A survey or a calibration corrects places by less than these. More is another set-up.
constexpr double kPathTolerance = 0.01;
constexpr double kAngleToleranceDegrees = 1;
/// A moderator does not move, so its distance differs only by a correction, or by instrument.
constexpr double kModeratorTolerance = 0.1;

void check_rate(const Instrument& instrument, const Recording& recording) {
  if (recording.keeps_beat) return;
  if (recording.period_ns == 0) {
    throw Error(
        "the file's pulses lie far apart, and do not fall on those of {}, whose pulse_hz is {:g}; "
        "its rate is another, or it drifts and lists too few pulses to show it",
        instrument.name, instrument.pulse_hz);
  }
  throw Error(
      "the file's pulses come at about {:.4g} Hz, and do not fall on those of {}, whose pulse_hz "
      "is "
      "{:g}; its seconds would be wrong, so replay it on an instrument of its own rate",
      1e9 / recording.period_ns, instrument.name, instrument.pulse_hz);
}

void check_pulses(const Instrument& instrument, const Recording& recording,
                  const ReplayOptions& options, uint32_t veto_mask, const Note& note) {
  if (options.read.period && options.ignore_masks)
    throw Error("--period vetoes the other periods' pulses, so it cannot go with --ignore-masks");
  if (recording.periods.size() > 1 && !options.all_periods) {
    throw Error(
        "the file has the periods {}, which a run would add together; choose one with --period, or "
        "give --all-periods if its histograms have a period axis",
        fmt::join(recording.periods, ", "));
  }
  if (!options.ignore_masks && !recording.veto_doubt.empty())
    throw Error("{}; --ignore-masks counts every pixel and pulse", recording.veto_doubt);
  if (!options.ignore_masks && veto_mask == 0 && vetoes_any(recording)) {
    throw Error(
        "the file vetoes pulses, but the veto mask of {} is 0; set it, or give --ignore-masks",
        instrument.name);
  }
  if (options.ignore_charge) return;
  if (!recording.charge_doubt.empty())
    throw Error("{}; --ignore-charge plays the file with no charge", recording.charge_doubt);
  uint64_t uncharged = 0;
  for (const PulseRange& range : recording.uncharged)
    uncharged += range.end.value - range.begin.value;
  if (uncharged > 0) {
    note(
        fmt::format("{} pulses have no known charge, so no source is live for them "
                    "(--ignore-charge counts them)",
                    uncharged));
  }
}

double degrees_from_beam(const Position& place) {
  return std::atan2(std::hypot(place[0], place[1]), place[2]) * 180 / std::numbers::pi;
}

double degrees_between(const Position& one, const Position& other) {
  const double product = one[0] * other[0] + one[1] * other[1] + one[2] * other[2];
  const double cosine = product / (distance_between(one, {}) * distance_between(other, {}));
  return std::acos(std::clamp(cosine, -1.0, 1.0)) * 180 / std::numbers::pi;
}

/// Its distance from either the moderator or the sample must agree, since the first may have been
/// corrected.
std::optional<std::string> find_monitor_difference(const Instrument& instrument,
                                                   const Recording& recording,
                                                   const SourceSpec& monitor) {
  const std::optional<MonitorPlace> place = exported_monitor_place(recording, monitor.name);
  const double own_m = monitor.flight_path_m;
  if (!place || std::abs(place->flight_path_m - own_m) <= kPathTolerance * own_m ||
      std::abs(place->beyond_sample_m + instrument.moderator_distance_m - own_m) <=
          kPathTolerance * own_m) {
    return std::nullopt;
  }
  return fmt::format("the monitor '{}' has a flight path of {:.4g} m, but one of {:.4g} m in {}",
                     monitor.name, place->flight_path_m, own_m, instrument.name);
}

[[noreturn]] void refuse_places(const std::string& difference) {
  throw Error("{}; change the description, or give --ignore-places if it is the right one",
              difference);
}

/// Compares the places that a file gives its pixels with the instrument's.
class PlaceCheck {
 public:
  PlaceCheck(const Instrument& instrument, const Recording& recording)
      : instrument_(instrument),
        recording_(recording),
        frame_(recording, [](const std::string& /*unusable*/) {}),
        pixels_(instrument) {}

  std::optional<std::string> find_moderator_difference(const Note& note) const {
    const double file_m = frame_.moderator_distance();
    const double own_m = instrument_.moderator_distance_m;
    if (file_m == 0 || own_m == 0 || std::abs(file_m - own_m) <= kPathTolerance * own_m)
      return std::nullopt;
    std::string difference =
        fmt::format("the file's moderator is {:.4g} m from the sample, but that of {} is {:.4g} m",
                    file_m, instrument_.name, own_m);
    if (std::abs(file_m - own_m) > kModeratorTolerance * own_m) return difference;
    note(difference + ", which is used");
    return std::nullopt;
  }

  /// Places that either of the two does not have, or cannot give, contradict nothing.
  std::optional<std::string> find_difference(const Node& detector, const Note& note) try {
    const std::optional<Node> numbers = pixel_numbers_of(detector);
    if (!numbers || numbers->size() > kMaxPixels) return std::nullopt;
    const std::vector<Position> places =
        pixel_places(recording_, detector, numbers->shape(), frame_);
    std::vector<uint32_t> ids = listed_ids(recording_, *numbers);
    if (lists_spectra(recording_, *numbers)) map_to_detectors(recording_.spectra, ids);
    // Other files need not say on which side of the beam a pixel is.
    const bool by_direction =
        is_export(recording_.contents.entry) && !detector.attribute_number(kOnlyDistance);
    for (size_t at = 0; at < places.size(); ++at) {
      const std::optional<PixelPlace> pixel = pixels_.find(ids[at]);
      if (!pixel || !has_flight_paths(instrument_, instrument_.banks[pixel->bank])) continue;
      if (const auto difference = compare(places[at], *pixel, by_direction))
        return fmt::format("{}: pixel {} {}", detector.path(), ids[at], *difference);
    }
    return std::nullopt;
  } catch (const Error& error) {
    note(fmt::format("the places of {} are not compared: {}", detector.path(), error.what()));
    return std::nullopt;
  }

 private:
  std::optional<std::string> compare(const Position& place, const PixelPlace& pixel,
                                     bool by_direction) {
    const PixelGeometry own =
        banks_.try_emplace(pixel.bank, instrument_, pixel.bank).first->second.at(pixel.position);
    const double path_m = instrument_.moderator_distance_m + distance_between(place, {});
    if (std::abs(path_m - own.flight_path_m) > kPathTolerance * own.flight_path_m) {
      return fmt::format("has a flight path of {:.4g} m, but one of {:.4g} m in {}", path_m,
                         own.flight_path_m, instrument_.name);
    }
    const double degrees = degrees_from_beam(place);
    if (std::abs(degrees - degrees_from_beam(own.position)) > kAngleToleranceDegrees) {
      return fmt::format("lies {:.1f} degrees from the beam, but {:.1f} in {}", degrees,
                         degrees_from_beam(own.position), instrument_.name);
    }
    if (by_direction && degrees_between(place, own.position) > 2 * kAngleToleranceDegrees) {
      return fmt::format("lies {:.1f} degrees from its place in {}, round the beam",
                         degrees_between(place, own.position), instrument_.name);
    }
    return std::nullopt;
  }

  const Instrument& instrument_;
  const Recording& recording_;
  BeamFrame frame_;
  PixelMap pixels_;
  std::map<uint32_t, BankGeometry> banks_;
};

/// Whether it is a bank that follows the file's logs of its motors.
bool follows_motors(const Instrument& instrument, const Recording& recording,
                    const Node& detector) {
  const auto bank = std::ranges::find(instrument.banks, detector.name(), &Bank::name);
  if (bank == instrument.banks.end()) return false;
  std::vector<NamedMotor> motors = motors_in(instrument);
  std::erase_if(motors, [&](const NamedMotor& one) { return !moves(one.motor, *bank); });
  return !motors.empty() && std::ranges::all_of(motors, [&](const NamedMotor& one) {
    return std::ranges::count(recording.sensors, one.name, &SensorLog::name) > 0;
  });
}

void check_geometry(const Instrument& instrument, const Recording& recording,
                    const ReplayOptions& options, const Note& note) {
  for (const SourceSpec& source : instrument.sources) {
    if (source.flight_path_m == 0) continue;
    if (const auto movement = find_monitor_movement(recording, source.name))
      throw Error("{}; replay it on an instrument whose monitor has no flight_path", *movement);
    const std::optional<std::string> difference =
        find_monitor_difference(instrument, recording, source);
    if (difference && !options.ignore_places) refuse_places(*difference);
  }
  if (std::ranges::none_of(instrument.banks, [&](const Bank& bank) {
        return has_flight_paths(instrument, bank) || has_difc(instrument, bank);
      })) {
    return;
  }
  std::vector<const Node*> fixed;
  for (const Node& detector : recording.contents.detectors) {
    if (follows_motors(instrument, recording, detector)) {
      note(fmt::format("the places of {} are not compared, since it follows motors",
                       detector.path()));
      continue;
    }
    fixed.push_back(&detector);
    if (const auto movement = find_movement(recording, detector))
      throw Error("{}; replay it on an instrument whose banks have no places", *movement);
  }
  note_corrections(recording, note);
  if (options.ignore_places) return;
  PlaceCheck places(instrument, recording);
  std::optional<std::string> difference = places.find_moderator_difference(note);
  for (const Node* detector : fixed) {
    if (!difference) difference = places.find_difference(*detector, note);
  }
  if (difference) refuse_places(*difference);
}

void add_readings(const SensorLog& log, const Sensor& sensor, SourceReadings& readings,
                  const Note& note) {
  const std::optional<Conversion> convert = conversion(log.unit, sensor.unit);
  if (!convert) {
    throw Error("the sensor '{}' is in {:?}, but its log is in {:?}; give the sensor that unit",
                sensor.name, sensor.unit, log.unit);
  }
  if (convert->factor != 1 || convert->offset != 0)
    note(fmt::format("'{}' is converted from {} to {}", sensor.name, log.unit, sensor.unit));
  const auto converted = [&](Reading reading) {
    if (reading.text) return reading;
    reading.value = (*convert)(reading.value);
    reading.valid = reading.valid && std::isfinite(reading.value);
    if (!reading.valid) reading.value = 0;
    return reading;
  };
  if (log.in_force) readings.opening.back() = converted(*log.in_force);
  std::ranges::transform(log.readings, std::back_inserter(readings.later), converted);
}

}  // namespace

bool vetoes_any(const Recording& recording) {
  return std::ranges::any_of(recording.pulses, &PulseInfo::vetoed) ||
         std::ranges::any_of(pulses_before(kPulseLimit, recording), &PulseInfo::vetoed);
}

void check_fit(const Instrument& instrument, const Recording& recording,
               const ReplayOptions& options, uint32_t veto_mask, const Note& note) {
  check_rate(instrument, recording);
  check_pulses(instrument, recording, options, veto_mask, note);
  check_geometry(instrument, recording, options, note);
  check_beam(instrument, recording, options, note);
}

std::vector<SourceReadings> fit_readings(const Instrument& instrument, const Recording& recording,
                                         const Note& note) {
  std::map<std::string, const SensorLog*> logs;
  for (const SensorLog& log : recording.sensors) logs[log.name] = &log;
  std::vector<SourceReadings> all;
  for (const SourceSpec& source : instrument.sources) {
    SourceReadings& readings = all.emplace_back();
    for (const Sensor& sensor : source.sensors) {
      if (recording.sensor_doubts.contains(sensor.name))
        throw Error("the sensor '{}': {}", sensor.name, recording.sensor_doubts.at(sensor.name));
      readings.opening.push_back({.name = sensor.name, .valid = false});
      if (const auto log = logs.extract(sensor.name))
        add_readings(*log.mapped(), sensor, readings, note);
    }
    std::ranges::stable_sort(readings.later, {}, &Reading::pulse);
  }
  if (!logs.empty()) {
    note(fmt::format("{} has no sensors for these logs: {}", instrument.name,
                     fmt::join(logs | std::views::keys, ", ")));
  }
  return all;
}

}  // namespace halvard::nexus
