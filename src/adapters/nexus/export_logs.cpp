#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "adapters/nexus/contents.hpp"
#include "adapters/nexus/export.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/log_times.hpp"
#include "adapters/nexus/units.hpp"
#include "serve/offline/run_readings.hpp"

namespace halvard::nexus {
namespace {

Node write_log_times(const Node& log, const offline::Run& run, const std::vector<double>& times) {
  return log.add("time", times).set("units", "s").set("start", format_time(run.summary.start_ns));
}

/// Mantid makes a workspace for each number up to the highest.
constexpr int64_t kMostListedPeriods = 65'536;

/// Mantid calls a file corrupt if its log has more periods than this group states.
void write_periods(const Node& entry, const offline::Run& run, int64_t highest) {
  const Node group = entry.add_group("periods", "IXperiods");
  group.add_scalar("number", static_cast<int32_t>(highest));
  std::vector<double> charges(highest);
  std::vector<int32_t> good(highest);
  std::vector<int32_t> raw(highest);
  for (const Window& window : run.windows) {
    for (const PulseInfo& pulse : window.pulses) {
      ++raw[pulse.period];
      if (pulse.vetoed) continue;
      ++good[pulse.period];
      charges[pulse.period] += pulse.charge_uah;
    }
  }
  group.add("proton_charge", charges).set("units", "uAh");
  group.add("good_frames", good);
  group.add("raw_frames", raw);
}

void write_pulse_logs(const Node& logs, const offline::Run& run) {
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
  const auto periods =
      for_pulses<int64_t>(run, [](const PulseInfo& pulse) { return int64_t{pulse.period} + 1; });
  if (const int64_t highest = periods.empty() ? 1 : std::ranges::max(periods); highest > 1) {
    // Mantid passes over a log of 64-bit integers, and then adds all the periods up.
    const Node log = logs.add_group(kPeriodLog, "NXlog").set("note", "periods count from 1 here");
    log.add_link("time", times);
    log.add("value", periods, {periods.size()},
            std::in_range<int32_t>(highest) ? Number::kInt32 : Number::kInt64);
    if (highest <= kMostListedPeriods) write_periods(logs.parent(), run, highest);
  }
  add(kPulseIdLog,
      for_pulses<uint64_t>(run, [](const PulseInfo& pulse) { return id_of(pulse.pulse); }));
}

using offline::SensorPoint;

struct Row {
  double time = 0;
  /// Null where the log has no value for another reason than a reading.
  const Reading* reading = nullptr;
  Pulse pulse;
};

std::optional<double> stated_time(const offline::Run& run, const Reading* reading) {
  if (reading == nullptr || reading->time_ns == 0) return std::nullopt;
  return log_time(run, reading->time_ns);
}

/// In order of time. They refer to `points`.
std::vector<Row> rows_of(const Instrument& instrument, const offline::Run& run,
                         const std::vector<SensorPoint>& points) {
  std::vector<PointTime> known;
  known.reserve(points.size());
  for (const SensorPoint& point : points) {
    const Pulse pulse = point.reading.pulse;
    // One that is never in force must last no time.
    const bool is_placed = point.reading.placement != Placing::kUnplaced;
    known.push_back({pulse, log_time(run, time_of_pulse(instrument, run, pulse)),
                     is_placed ? stated_time(run, &point.reading) : std::nullopt});
  }
  std::vector<Row> rows;
  for (const double time : log_times(known)) {
    const SensorPoint& point = points[rows.size()];
    rows.push_back({time, point.ends ? nullptr : &point.reading, point.reading.pulse});
  }
  std::ranges::stable_sort(rows, {}, &Row::time);
  return rows;
}

/// What the log's times and pulses do not tell, if there is anything.
void write_doubts(const Node& log, const offline::Run& run, const std::vector<Row>& rows) {
  std::vector<double> stated;
  std::vector<int32_t> placements;
  std::vector<int64_t> earliest;
  std::vector<int64_t> latest;
  bool moved = false;
  for (const auto& [time, reading, pulse] : rows) {
    const std::optional<double> own = stated_time(run, reading);
    moved = moved || own.value_or(time) != time;
    stated.push_back(own.value_or(NAN));
    placements.push_back(reading != nullptr ? static_cast<int32_t>(reading->placement) : 0);
    const auto bound = [](std::optional<uint64_t> id) {
      return id ? static_cast<int64_t>(*id) : -1;
    };
    earliest.push_back(reading != nullptr ? bound(reading->earliest_id()) : -1);
    latest.push_back(reading != nullptr ? bound(reading->latest_id()) : -1);
  }
  if (moved) {
    log.add(kStatedTimeLog, stated)
        .set("units", "s")
        .set("start", format_time(run.summary.start_ns));
  }
  if (std::ranges::count(placements, 0) == std::ssize(placements)) return;
  log.add(kPlacementLog, placements)
      .set("flag_meanings", fmt::format("{}", fmt::join(kPlacingNames, " ")));
  log.add(kEarliestPulseLog, earliest);
  log.add(kLatestPulseLog, latest);
}

void write_ages(const Node& log, const offline::Run& run, const std::vector<Row>& rows) {
  std::vector<int64_t> ages;
  for (const auto& [time, reading, pulse] : rows) {
    int64_t age_ns = reading != nullptr ? reading->age_ns : 0;
    if (reading != nullptr && pulse < run.begin() && reading->read_ns > 0)
      age_ns = std::max(run.summary.start_ns, reading->read_ns) - reading->read_ns;
    ages.push_back(age_ns);
  }
  if (std::ranges::count(ages, 0) < std::ssize(ages)) log.add(kAgeLog, ages).set("units", "ns");
}

void write_texts_and_alarms(const Node& log, const std::vector<Row>& rows) {
  std::vector<std::string> texts;
  std::vector<int32_t> alarms;
  bool any_text = false;
  for (const auto& [time, reading, pulse] : rows) {
    const bool has_text = reading != nullptr && reading->valid && reading->text;
    any_text = any_text || has_text;
    texts.push_back(has_text ? *reading->text : "");
    alarms.push_back(reading != nullptr ? static_cast<int32_t>(reading->alarm) : 0);
  }
  if (any_text) log.add_texts(kTextLog, texts, {texts.size()});
  if (std::ranges::count(alarms, 0) < std::ssize(alarms))
    log.add(kAlarmLog, alarms).set("flag_meanings", fmt::format("{}", fmt::join(kAlarmNames, " ")));
}

/// It has the readings in this unit, and no value from where one ends or the sensor goes on in
/// another.
void write_sensor_log(const Node& log, const offline::Run& run, const std::vector<Row>& all,
                      const std::string& unit) {
  std::vector<Row> rows;
  std::vector<double> times;
  std::vector<double> values;
  std::vector<int32_t> valid;
  std::vector<int64_t> ids;
  bool was_own = false;
  for (const auto& [time, reading, pulse] : all) {
    const bool own = reading != nullptr && reading->unit == unit;
    if (!std::exchange(was_own, own) && !own) continue;
    rows.push_back({time, own ? reading : nullptr, pulse});
    times.push_back(time);
    values.push_back(own && reading->valid ? reading->value : NAN);
    valid.push_back(own && reading->valid ? 1 : 0);
    ids.push_back(pulse < run.begin() ? -1 : static_cast<int64_t>(id_of(pulse)));
  }
  write_log_times(log, run, times);
  log.add("value", values).set("units", unit);
  log.add(kPulseIdLog, ids);
  if (std::ranges::count(valid, 0) > 0) log.add(kValidLog, valid);
  write_texts_and_alarms(log, rows);
  write_doubts(log, run, rows);
  write_ages(log, run, rows);
}

void write_sensor_logs(const Node& logs, const Instrument& instrument, offline::History& history,
                       const offline::Run& run) {
  std::map<std::string, std::vector<SensorPoint>> series = sensor_points(history, run);
  std::set<std::pair<std::string, std::string>> other_units;
  for (const SourceSpec& source : instrument.sources) {
    for (const Sensor& sensor : source.sensors) {
      std::vector<SensorPoint>& points = series[sensor.name];
      for (SensorPoint& point : points) {
        const std::string unit = point.reading.unit.value_or(sensor.unit);
        point.reading.unit = unit;
        if (unit != sensor.unit) other_units.emplace(sensor.name, unit);
      }
      const Node log = add_named_group(logs, sensor.name, "NXlog");
      write_sensor_log(log, run, rows_of(instrument, run, points), sensor.unit);
      if (run.summary.sensor_doubts.contains(sensor.name))
        write_pulses(log, "doubted_pulses", run.summary.sensor_doubts.at(sensor.name));
    }
  }
  // These come last, so that none takes a sensor's name.
  for (const auto& [sensor, unit] : other_units) {
    const std::string name = plain_name(fmt::format("{}_in_{}", sensor, unit));
    write_sensor_log(add_named_group(logs, name, "NXlog"), run,
                     rows_of(instrument, run, series[sensor]), unit);
  }
}

}  // namespace

double log_time(const offline::Run& run, int64_t time_ns) {
  return static_cast<double>(static_cast<long double>(time_ns) - run.summary.start_ns) / 1e9;
}

int64_t time_of_pulse(const Instrument& instrument, const offline::Run& run, Pulse pulse) {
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

void write_logs(const Node& entry, const Instrument& instrument, offline::History& history,
                const offline::Run& run) {
  const Node logs = entry.add_group("DASlogs", "NXcollection");
  write_pulse_logs(logs, run);
  write_sensor_logs(logs, instrument, history, run);
}

}  // namespace halvard::nexus
