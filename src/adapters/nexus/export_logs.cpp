#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "adapters/nexus/contents.hpp"
#include "adapters/nexus/export.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/units.hpp"
#include "formats/reading_time.hpp"
#include "model/instrument/revision.hpp"
#include "serve/recount/description_orders.hpp"

namespace halvard::nexus {
namespace {

Node write_log_times(const Node& log, const recount::Run& run, const std::vector<double>& times) {
  return log.add("time", times).set("units", "s").set("start", format_time(run.summary.start_ns));
}

void write_pulse_logs(const Node& logs, const recount::Run& run) {
  const Node charge = logs.add_group(kChargeLog, "NXlog");
  const Node times =
      write_log_times(charge, run, for_pulses<double>(run, [&](const PulseInfo& pulse) {
                        return log_time(run, pulse.time_ns);
                      }));
  const auto good_charge = [](const PulseInfo& pulse) {
    return pulse.vetoed ? 0 : pulse.charge_uah;
  };
  charge.add("value", for_pulses<double>(run, good_charge)).set("units", "uAh");
  const auto add = [&](const char* name, const auto& values) {
    const Node log = logs.add_group(name, "NXlog");
    log.add_link("time", times);
    return log.add("value", values);
  };
  add(kRawChargeLog, for_pulses<double>(run, &PulseInfo::charge_uah)).set("units", "uAh");
  add(kVetoBitsLog, for_pulses<int64_t>(run, &PulseInfo::veto_bits));
  add(kVetoedLog, for_pulses<int32_t>(run, &PulseInfo::vetoed));
  add(kPulseIdLog,
      for_pulses<uint64_t>(run, [](const PulseInfo& pulse) { return id_of(pulse.pulse); }));
}

/// A reading's time and value, and the unit that its sensor had then.
struct Point {
  double time = 0;
  double value = 0;
  std::optional<std::string> unit;
  Pulse pulse;
  /// When it was saved, if it has no time of its own.
  std::optional<double> saved;
  int64_t saved_ns = 0;
  /// It is no reading, but where the sensor was removed, moved or given another unit.
  bool ends = false;
};

/// By how many seconds the dates of two readings that were given together may differ.
constexpr double kDatingSlack = 1;

/// Dated readings may all be behind their pulses' times, as by another clock. If the two nearest to
/// an undated one agree on how far, it is dated as they are. Its pulse's time would displace them.
void date_by_neighbours(const Instrument& instrument, const recount::Run& run,
                        std::vector<Point>& points) {
  std::vector<const Point*> dated;
  for (const Point& point : points) {
    if (!point.saved) dated.push_back(&point);
  }
  if (dated.size() < 2) return;
  const auto lag = [&](const Point* point) {
    return log_time(run, time_of_pulse(instrument, run, point->pulse)) - point->time;
  };
  for (Point& point : points) {
    if (!point.saved) continue;
    const auto next = std::ranges::upper_bound(dated, &point);
    if (next == dated.end()) continue;
    const bool is_first = next == dated.begin();
    const Point* other = is_first ? next[1] : next[-1];
    if (lag(*next) <= kDatingSlack || std::abs(lag(*next) - lag(other)) > kDatingSlack) continue;
    point.time -= lag(*next);
    if (!is_first) point.time = std::max(point.time, other->time);
    point.saved.reset();
  }
}

/// A reading replaces those of earlier pulses, and those of its own that were saved before it,
/// which is the order of `points`. A log can say so only by its times. So one that is dated before
/// the one that it replaces gets its pulse's time, or else that one's, unless that one is dated far
/// ahead: that keeps its time, or gives way if it is of the same pulse. A time that is only a
/// pulse's gives way to the next reading's own: within its pulse back to when it was saved, as
/// timing may have stood, and otherwise only by the slack.
void put_in_order(const Instrument& instrument, const recount::Run& run,
                  std::vector<Point>& points) {
  date_by_neighbours(instrument, run, points);
  const double slack = kDatingSlack + 1 / instrument.pulse_hz;
  // The points so far can all be dated this early.
  double least = -std::numeric_limits<double>::infinity();
  for (size_t index = 0, unsettled = 0; index < points.size(); ++index) {
    Point& point = points[index];
    // The time of saving is by another clock than timing's, so it must not reach across pulses.
    for (; points[unsettled].pulse < point.pulse; ++unsettled) {
      if (points[unsettled].saved) least = std::max(least, points[unsettled].time - kDatingSlack);
    }
    const double own = point.saved ? std::min(point.time, *point.saved - kDatingSlack) : point.time;
    if (point.time >= least) {
      for (size_t before = index; before > 0 && points[before - 1].time > point.time; --before) {
        points[before - 1].time = point.time;
      }
      least = std::max(least, own);
      continue;
    }
    const double replaced = points[index - 1].time;
    const double arrived = log_time(run, time_of_pulse(instrument, run, point.pulse));
    // While timing stands, rightly dated readings are ahead of their pulse too.
    const bool is_the_wilder =
        points[index - 1].pulse == point.pulse && arrived - point.time > replaced - arrived;
    if (arrived + slack >= replaced || is_the_wilder) {
      point.time = std::max(arrived, replaced);
    } else {
      for (size_t before = index; before > 0 && points[before - 1].pulse == point.pulse; --before) {
        points[before - 1].time = std::min(points[before - 1].time, point.time);
      }
      least = point.time;
      unsettled = index;
    }
  }
  std::ranges::stable_sort(points, {}, &Point::time);
}

/// Tells which unit each sensor had under each version of the description.
class SensorUnits {
 public:
  explicit SensorUnits(const Instrument& first) : first_(first) {}

  std::optional<std::string> find(const Revision& revision, const std::string& name) {
    const auto [units, is_new] = units_.try_emplace(revision.version);
    if (is_new) {
      Parts parts = revision.parts;
      std::erase_if(parts, [](const auto& part) { return !part.first.starts_with("sensor/"); });
      const Instrument described = revised(first_, parts);
      for (const SourceSpec& source : described.sources) {
        for (const Sensor& sensor : source.sensors) units->second[sensor.name] = sensor.unit;
      }
    }
    const auto unit = units->second.find(name);
    return unit == units->second.end() ? std::nullopt : std::optional(unit->second);
  }

 private:
  const Instrument& first_;
  std::map<uint64_t, std::map<std::string, std::string>> units_;
};

/// The description that a reading from before the run was made under, if that can still be told.
std::optional<Revision> revision_of(const Instrument& instrument, recount::History& history,
                                    const recount::Run& run, const Reading& reading) {
  std::optional<Revision> revision = revision_before(history, run, reading.pulse);
  if (!revision || revision->version == 0) return revision;
  const recount::DescriptionOrders orders(history, {reading.pulse, reading.pulse + 1});
  // Its stream need not be searched unless the description changed at that very pulse.
  if (orders.as_of(*revision, 0).version == revision->version) return revision;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kSensors) continue;
    if (const std::optional<int64_t> saved_ns = time_saved(history, source, reading))
      return orders.as_of(*revision, *saved_ns);
  }
  return revision;
}

/// The description of the whole run, if its totals and the settings that are left have only one.
std::optional<Revision> only_revision(const recount::Run& run) {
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

std::map<std::string, std::vector<Point>> read_points(const Instrument& instrument,
                                                      recount::History& history,
                                                      const recount::Run& run) {
  std::map<std::string, std::vector<Point>> series;
  SensorUnits units(history.instrument());
  const auto keep = [&](const Reading& reading, const std::optional<std::string>& unit,
                        int64_t saved_ns = 0) {
    const bool undated = reading.time_ns == 0 && saved_ns != 0;
    const int64_t time_ns =
        reading.time_ns != 0 ? reading.time_ns : time_of_pulse(instrument, run, reading.pulse);
    series[reading.name].push_back(
        {log_time(run, time_ns), reading.valid ? reading.value : NAN, unit, reading.pulse,
         undated ? std::optional(log_time(run, saved_ns)) : std::nullopt, saved_ns});
  };
  for (const Reading& reading : readings_before(history, run)) {
    if (!reading.valid) continue;
    const std::optional<Revision> revision = revision_of(instrument, history, run, reading);
    keep(reading, revision ? units.find(*revision, reading.name) : "unknown");
  }
  std::optional<recount::DescriptionOrders> orders;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kSensors) continue;
    read_source(history, run, source, [&](const Record& record, const Bytes&) {
      const int64_t given_ns = readings_given_ns(record);
      for (const Reading& reading : record.readings) {
        const Settings* const own = run.settings_of(reading.pulse);
        if (own == nullptr) {
          const std::optional<Revision> only = only_revision(run);
          keep(reading, only ? units.find(*only, reading.name) : "unknown", given_ns);
          continue;
        }
        const Settings& settings = *own;
        if (!orders && settings.revision.version > 0)
          orders.emplace(history, PulseRange{run.begin(), run.end()});
        const Revision& revision =
            orders ? orders->as_of(settings.revision, given_ns) : settings.revision;
        keep(reading, units.find(revision, reading.name), given_ns);
      }
    });
  }
  return series;
}

/// By sensor, the changes within the run that end its reading.
std::map<std::string, std::vector<FormerSensor>> ends_of_sensors(const recount::Run& run) {
  std::map<std::string, std::vector<FormerSensor>> ends;
  std::optional<uint64_t> version;
  for (const auto& [number, settings] : run.settings) {
    if (std::exchange(version, settings.revision.version) == settings.revision.version) continue;
    for (const FormerSensor& former : settings.revision.former_sensors) {
      if (former.until < run.begin() || former.until >= run.end()) continue;
      std::vector<FormerSensor>& known = ends[former.name];
      if (std::ranges::count(known, former) == 0) known.push_back(former);
    }
  }
  return ends;
}

/// `points` are in order of pulse, and stay so.
void add_end(const Instrument& instrument, const recount::Run& run, const FormerSensor& former,
             std::vector<Point>& points) {
  const int64_t ordered_ns = former.ordered_ns;
  const auto end_before = [&](std::vector<Point>::iterator next) {
    if (next == points.begin() || std::isnan(std::prev(next)->value)) return;
    const Pulse pulse = std::max(former.until, std::prev(next)->pulse);
    const double time = log_time(run, time_of_pulse(instrument, run, pulse));
    points.insert(next, {.time = time,
                         .value = NAN,
                         .pulse = pulse,
                         .saved = ordered_ns != 0 ? log_time(run, ordered_ns) : time,
                         .saved_ns = ordered_ns,
                         .ends = true});
  };
  end_before(std::ranges::find_if(points, [&](const Point& point) {
    return std::pair(point.pulse, point.saved_ns) >= std::pair(former.until, ordered_ns);
  }));
  // A source that was ahead of timing has readings of later pulses from before the order.
  end_before(std::find_if(points.rbegin(), points.rend(), [&](const Point& point) {
               return point.pulse < former.until || point.saved_ns < ordered_ns;
             }).base());
}

/// It has the points in this unit, and no value from where the sensor ends or goes on in another.
void write_sensor_log(const Node& log, const recount::Run& run, const std::vector<Point>& points,
                      const std::string& unit) {
  std::vector<double> times;
  std::vector<double> values;
  std::vector<int32_t> valid;
  std::vector<int64_t> ids;
  bool was_own = false;
  for (const Point& point : points) {
    const bool own = !point.ends && point.unit == unit;
    if (!std::exchange(was_own, own) && !own) continue;
    times.push_back(point.time);
    values.push_back(own ? point.value : NAN);
    valid.push_back(std::isnan(values.back()) ? 0 : 1);
    ids.push_back(point.pulse < run.begin() ? -1 : static_cast<int64_t>(id_of(point.pulse)));
  }
  write_log_times(log, run, times);
  log.add("value", values).set("units", unit);
  log.add(kPulseIdLog, ids);
  if (std::ranges::count(valid, 0) > 0) log.add("value_valid", valid);
}

void write_sensor_logs(const Node& logs, const Instrument& instrument, recount::History& history,
                       const recount::Run& run) {
  std::map<std::string, std::vector<Point>> series = read_points(instrument, history, run);
  std::map<std::string, std::vector<FormerSensor>> ends = ends_of_sensors(run);
  std::set<std::pair<std::string, std::string>> other_units;
  for (const SourceSpec& source : instrument.sources) {
    for (const Sensor& sensor : source.sensors) {
      std::vector<Point>& points = series[sensor.name];
      std::ranges::stable_sort(points, {}, &Point::pulse);
      for (const FormerSensor& former : ends[sensor.name]) add_end(instrument, run, former, points);
      put_in_order(instrument, run, points);
      for (Point& point : points) {
        if (!point.unit) point.unit = sensor.unit;
        if (*point.unit != sensor.unit) other_units.emplace(sensor.name, *point.unit);
      }
      write_sensor_log(add_named_group(logs, sensor.name, "NXlog"), run, points, sensor.unit);
    }
  }
  // These come last, so that none takes a sensor's name.
  for (const auto& [sensor, unit] : other_units) {
    const std::string name = plain_name(fmt::format("{}_in_{}", sensor, unit));
    write_sensor_log(add_named_group(logs, name, "NXlog"), run, series[sensor], unit);
  }
}

}  // namespace

double log_time(const recount::Run& run, int64_t time_ns) {
  return static_cast<double>(static_cast<long double>(time_ns) - run.summary.start_ns) / 1e9;
}

int64_t time_of_pulse(const Instrument& instrument, const recount::Run& run, Pulse pulse) {
  const auto first = std::ranges::find_if(
      run.windows, [](const Window& window) { return !window.pulses.empty(); });
  PulseInfo known = first != run.windows.end() ? first->pulses.front()
                                               : PulseInfo{run.begin(), run.summary.start_ns};
  const auto after = std::ranges::upper_bound(run.windows, pulse, {}, &Window::begin);
  for (auto window = std::make_reverse_iterator(after); window != run.windows.rend(); ++window) {
    const auto next = std::ranges::upper_bound(window->pulses, pulse, {}, &PulseInfo::pulse);
    if (next == window->pulses.begin()) continue;
    known = next[-1];
    break;
  }
  // IDs from before a restart of timing say nothing about time.
  if (era_of(pulse) != era_of(known.pulse)) return known.time_ns;
  const auto periods = static_cast<double>(static_cast<int64_t>(pulse.value - known.pulse.value));
  return known.time_ns + std::llround(std::clamp(periods * 1e9 / instrument.pulse_hz, -1e18, 1e18));
}

void write_logs(const Node& entry, const Instrument& instrument, recount::History& history,
                const recount::Run& run) {
  const Node logs = entry.add_group("DASlogs", "NXcollection");
  write_pulse_logs(logs, run);
  write_sensor_logs(logs, instrument, history, run);
}

}  // namespace halvard::nexus
