#include "serve/offline/run_readings.hpp"

#include <algorithm>
#include <utility>

#include "formats/released_readings.hpp"
#include "formats/sensor_of_reading.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "serve/offline/description_orders.hpp"
#include "serve/offline/every_gap.hpp"

namespace halvard::offline {
namespace {

using Series = std::map<std::string, std::vector<SensorPoint>>;

constexpr const char* kUnknownUnit = "unknown";

/// Tells the unit of a reading that has none, by a version of the description.
class SensorUnits {
 public:
  explicit SensorUnits(const Instrument& first) : first_(first) {}

  std::optional<std::string> find(const Revision& revision, const Reading& reading) {
    const auto [sensors, is_new] = sensors_.try_emplace(revision.version);
    if (is_new) {
      const Instrument described = with_sensors_of(first_, revision);
      for (const SourceSpec& source : described.sources) {
        for (const Sensor& sensor : source.sensors) sensors->second[sensor.name] = sensor;
      }
    }
    const auto found = sensors->second.find(reading.name);
    if (found == sensors->second.end()) return std::nullopt;
    return is_of(reading, found->second.start.generation) ? found->second.unit : kUnknownUnit;
  }

 private:
  const Instrument& first_;
  std::map<uint64_t, std::map<std::string, Sensor>> sensors_;
};

/// The description that a reading from before the run was made under, if that can still be told.
std::optional<Revision> revision_of(History& history, const Run& run, const Reading& reading) {
  std::optional<Revision> revision = revision_before(history, run, reading.pulse);
  if (!revision || revision->version == 0 || reading.generation) return revision;
  const DescriptionOrders orders(history, {reading.pulse, reading.pulse + 1});
  // Its stream need not be searched unless the description changed at that very pulse.
  if (orders.as_of(*revision, 0).version == revision->version) return revision;
  const Instrument& instrument = history.instrument();
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kSensors) continue;
    if (const std::optional<int64_t> saved_ns = time_saved(history, source, reading))
      return orders.as_of(*revision, *saved_ns);
  }
  return revision;
}

/// The description of the whole run, if its totals and the settings that are left have only one.
std::optional<Revision> only_revision(const Run& run) {
  const Exposure& exposure = run.summary.exposure;
  if (exposure.first_revision != exposure.last_revision) return std::nullopt;
  std::optional<Revision> only;
  if (exposure.first_revision == 0) only.emplace();
  for (const auto& [version, settings] : run.settings) {
    if (settings.revision.version != exposure.first_revision) return std::nullopt;
    only = settings.revision;
  }
  return only;
}

void read_opening(History& history, const Run& run, SensorUnits& units, Series& series) {
  Frame frame = first_frame(history, run).value_or(Frame());
  for (Reading& reading : frame.in_force) {
    if (!reading.valid) continue;
    if (const Settings* const first = run.settings_of(run.begin());
        first != nullptr && reading.generation) {
      reading.unit = units.find(first->revision, reading);
    } else {
      const std::optional<Revision> revision = revision_of(history, run, reading);
      reading.unit = revision ? units.find(*revision, reading) : kUnknownUnit;
    }
    series[reading.name].push_back({reading});
  }
}

void read_own(History& history, const Run& run, SensorUnits& units, Series& series) {
  std::optional<DescriptionOrders> orders;
  const std::optional<Revision> only = only_revision(run);
  const auto unit_of = [&](const Reading& reading, int64_t given_ns) -> std::optional<std::string> {
    const Settings* const own = run.settings_of(reading.pulse);
    if (own == nullptr) return only ? units.find(*only, reading) : kUnknownUnit;
    if (reading.generation || own->revision.version == 0) return units.find(own->revision, reading);
    if (!orders) orders.emplace(history, PulseRange{run.begin(), run.end()});
    return units.find(orders->as_of(own->revision, given_ns), reading);
  };
  const Instrument& instrument = history.instrument();
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kSensors) continue;
    read_source(history, run, source, [&](const Record& record, const Bytes& /*blocks*/) {
      for (const Reading& reading : record.readings) {
        SensorPoint point{.reading = reading, .given_ns = readings_given_ns(record)};
        if (!reading.unit) point.reading.unit = unit_of(reading, point.given_ns);
        series[reading.name].push_back(std::move(point));
      }
    });
  }
}

/// By name, the sensors that ended before the run did. Those that a release ended before it began
/// are left out, as they were by that release.
std::map<std::string, std::vector<FormerSensor>> former_sensors(const Run& run) {
  std::map<std::string, std::vector<FormerSensor>> ended;
  std::optional<uint64_t> version;
  for (const auto& [number, settings] : run.settings) {
    if (std::exchange(version, settings.revision.version) == settings.revision.version) continue;
    for (const FormerSensor& former : settings.revision.former_sensors) {
      if ((!former.unit && former.until < run.begin()) || former.until >= run.end()) continue;
      std::vector<FormerSensor>& known = ended[former.name];
      if (std::ranges::count(known, former) == 0) known.push_back(former);
    }
  }
  return ended;
}

/// The pulse from which a reading is not in force, even if no other follows.
Pulse end_of(const SensorPoint& point, const std::vector<FormerSensor>& ended,
             const PulseRanges& gaps) {
  const Reading& reading = point.reading;
  const auto gap = std::ranges::upper_bound(gaps, reading.pulse, {}, &PulseRange::end);
  Pulse end = gap == gaps.end() ? Pulse::max() : gap->begin;
  for (const FormerSensor& former : ended) {
    if (former.unit ? is_of(reading, former.generation)
                    : ended_in_release(reading, point.given_ns, former.until, former.ordered_ns)) {
      end = std::min(end, former.until);
    }
  }
  return reading.placement == Placing::kUnplaced ? reading.pulse : std::max(end, reading.pulse);
}

SensorPoint end_at(Pulse pulse) {
  return {.reading = {.pulse = pulse, .valid = false}, .ends = true};
}

std::vector<SensorPoint> with_ends(std::vector<SensorPoint> readings,
                                   const std::vector<FormerSensor>& ended,
                                   const PulseRanges& gaps) {
  std::ranges::stable_sort(readings, {}, [](const SensorPoint& one) { return one.reading.pulse; });
  std::vector<SensorPoint> points;
  for (auto point = readings.begin(); point != readings.end(); ++point) {
    const Pulse end = point->reading.valid ? end_of(*point, ended, gaps) : Pulse::max();
    const auto next = std::next(point);
    points.push_back(std::move(*point));
    if (end == Pulse::max()) continue;
    const bool replaced =
        next != readings.end() && (next->reading.pulse < end || end_of(*next, ended, gaps) == end);
    if (!replaced) points.push_back(end_at(end));
  }
  return points;
}

}  // namespace

double value_in(const std::vector<SensorPoint>& points, Pulse pulse) {
  const auto after = std::ranges::upper_bound(
      points, pulse, {}, [](const SensorPoint& point) { return point.reading.pulse; });
  return after != points.begin() && after[-1].reading.valid ? after[-1].reading.value : NAN;
}

Series sensor_points(History& history, const Run& run) {
  Series series;
  SensorUnits units(history.instrument());
  read_opening(history, run, units, series);
  read_own(history, run, units, series);
  std::map<std::string, std::vector<FormerSensor>> ended = former_sensors(run);
  size_t readings = 0;
  for (const auto& [name, points] : series) readings += points.size();
  std::map<std::string, PulseRanges> gaps = every_sensor_gap(history, run, readings);
  for (auto& [name, points] : series)
    points = with_ends(std::move(points), ended[name], gaps[name]);
  return series;
}

}  // namespace halvard::offline
