#include "pipeline/ingest/checks/reading_sensors.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "formats/sensor_of_reading.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::ingest {
namespace {

/// Whether the reading can have been taken while the source had that sensor.
bool may_be_of(const FormerSensor& former, const Taking& taking, const Reading& reading) {
  if (former.name != reading.name || (reading.unit && former.unit && reading.unit != former.unit))
    return false;
  if (taking.stamped) return in_era(taking.era, reading.pulse) < former.until;
  return taking.least_version < former.ended_by;
}

std::string why_of_none(const SourceSpec& source, const Taking& taking, const Reading& reading) {
  if (std::ranges::count(source.former_sensors, reading.name, &FormerSensor::name) > 0) {
    return fmt::format("'{}' has no sensor '{}'{}, as it has been removed or moved", source.name,
                       reading.name,
                       taking.stamped ? fmt::format(" at pulse {}", reading.pulse) : "");
  }
  if (check_name(reading.name)) return "a reading's name is not that of a sensor";
  std::vector<std::string_view> names;
  for (const Sensor& sensor : source.sensors) names.emplace_back(sensor.name);
  return fmt::format("'{}' has no sensor '{}'; {}", source.name, reading.name,
                     suggest(reading.name, names));
}

}  // namespace

std::optional<std::string> name_sensor(const SourceSpec& source, const Taking& taking,
                                       Reading& reading) {
  const auto name = [&reading](uint64_t generation, std::optional<std::string> unit) {
    reading.generation = generation;
    reading.unit = std::move(unit);
    reading.of_other_sensor = false;
    reading.read_ns = 0;
    return std::nullopt;
  };
  const FormerSensor* first_possible = nullptr;
  const FormerSensor* last = nullptr;
  for (const FormerSensor& former : source.former_sensors) {
    if (first_possible == nullptr && may_be_of(former, taking, reading)) first_possible = &former;
    if (former.name == reading.name) last = &former;
  }
  const auto sensor = std::ranges::find(source.sensors, reading.name, &Sensor::name);
  const Pulse pulse = in_era(taking.era, reading.pulse);
  const bool exists =
      sensor != source.sensors.end() &&
      (!sensor->start.planned || last != nullptr || (taking.stamped && pulse >= sensor->start.at));
  const bool names_successor = exists && reading.unit == sensor->unit && !sensor->start.planned;
  if (first_possible != nullptr && (taking.stamped || !names_successor)) {
    // One that waited across an edit may be from either side of it.
    return name(first_possible->generation,
                taking.stamped && first_possible->unit ? first_possible->unit : reading.unit);
  }
  if (!exists && last != nullptr && last->ended_by == FormerSensor::kNotYet &&
      (!reading.unit || reading.unit == last->unit))
    return name(last->generation, last->unit);
  if (!exists) return why_of_none(source, taking, reading);
  if (reading.unit && reading.unit != sensor->unit) {
    return fmt::format("the sensor '{}' is in {:?}, but its reading is in {:?}{}", sensor->name,
                       sensor->unit, reading.unit->substr(0, kMaxNameLength),
                       taking.stamped ? fmt::format(" at pulse {}", reading.pulse) : "");
  }
  // An old program may have gone on while there was no such sensor.
  if (last != nullptr && taking.stamped && !reading.unit &&
      pulse + kEarliestStamp < sensor->start.at) {
    return name(last->generation, std::nullopt);
  }
  return name(sensor->start.generation, sensor->unit);
}

}  // namespace halvard::ingest
