#include "model/instrument/sensor_generations.hpp"

#include <algorithm>

#include "model/instrument/makeup.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

bool has_sensor_like(const SourceSpec& source, const Sensor& sensor) {
  return std::ranges::any_of(source.sensors, [&sensor](const Sensor& one) {
    return one.name == sensor.name && one.unit == sensor.unit;
  });
}

}  // namespace

void note_sensor_changes(const Instrument& first, const Instrument& before, SensorStart change,
                         Revision& revision) {
  const Instrument now = with_sensors_of(first, revision);
  std::vector<FormerSensor>& former = revision.former_sensors;
  for (SourceIndex source = 0; source < before.sources.size(); ++source) {
    for (const Sensor& sensor : before.sources[source].sensors) {
      if (has_sensor_like(now.sources[source], sensor)) continue;
      const auto start = revision.sensor_starts.extract(sensor.name);
      if (former.size() == kMaxSensors) former.erase(former.begin());
      former.push_back({.source = source,
                        .name = sensor.name,
                        .until = change.at,
                        .unit = sensor.unit,
                        .generation = start ? start.mapped().generation : 0,
                        .ended_by = change.planned ? FormerSensor::kNotYet : revision.version});
    }
  }
  for (SourceIndex source = 0; source < now.sources.size(); ++source) {
    for (const Sensor& sensor : now.sources[source].sensors) {
      if (source >= before.sources.size() || !has_sensor_like(before.sources[source], sensor))
        revision.sensor_starts[sensor.name] = change;
    }
  }
}

Revision only_sensors(const Revision& revision) {
  Parts parts = revision.parts;
  std::erase_if(parts, [](const auto& part) {
    return !part.first.starts_with("sensor/") && !part.first.starts_with("position/") &&
           !is_makeup_part(part.first);
  });
  return {.parts = std::move(parts),
          .former_sensors = revision.former_sensors,
          .sensor_starts = revision.sensor_starts};
}

Instrument with_sensors_of(const Instrument& first, const Revision& revision) {
  Parts parts = only_sensors(revision).parts;
  // Motors must know whether there is one.
  if (const auto band = revision.parts.find("band"); band != revision.parts.end())
    parts.insert(*band);
  Instrument described = revised(first, parts);
  for (SourceSpec& source : described.sources) {
    for (Sensor& sensor : source.sensors) {
      const auto start = revision.sensor_starts.find(sensor.name);
      if (start != revision.sensor_starts.end()) sensor.start = start->second;
    }
  }
  for (const FormerSensor& former : revision.former_sensors)
    described.sources.at(former.source).former_sensors.push_back(former);
  return described;
}

std::shared_ptr<const std::map<std::string, Sensor>> sensors_by_name(const SourceSpec& source) {
  auto by_name = std::make_shared<std::map<std::string, Sensor>>();
  for (const Sensor& sensor : source.sensors) by_name->emplace(sensor.name, sensor);
  return by_name;
}

}  // namespace halvard
