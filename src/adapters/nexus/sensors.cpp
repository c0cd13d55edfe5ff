#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/series.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::nexus {
namespace {

bool is_about_pulses(const Node& log) {
  const std::array names{kChargeLog, kRawChargeLog, kVetoBitsLog,
                         kVetoedLog, kPulseIdLog,   "pulse_charge"};
  return std::ranges::count(names, log.name()) > 0 || log.parent().name() == "framelog";
}

/// Of the readings before the first pulse, only the one in force is kept. Returns
/// how many others had no place.
size_t place_readings(const Recording& recording, const Series& series, SensorLog& sensor) {
  std::optional<Reading> in_force;
  size_t unplaced = 0;
  for (size_t at = 0; at < series.times_ns.size(); ++at) {
    Reading reading{{}, sensor.name, series.values[at], series.times_ns[at]};
    const std::optional<int64_t> pulse = recording.pulse_at(reading.time_ns);
    reading.valid = std::isfinite(reading.value);
    if (!reading.valid) reading.value = 0;
    if (!pulse) {
      ++unplaced;
    } else if (*pulse >= 0) {
      reading.pulse = recording.pulses[*pulse].pulse;
      sensor.readings.push_back(std::move(reading));
    } else if (!in_force || reading.time_ns >= in_force->time_ns) {
      in_force = std::move(reading);
    }
  }
  if (in_force) sensor.readings.push_back(*in_force);
  std::ranges::stable_sort(sensor.readings, {}, &Reading::time_ns);
  return unplaced;
}

std::string sensor_name(const Node& log, std::set<std::string>& taken) {
  const Node owner = log.name() == "value_log" || log.name() == "value" ? log.parent() : log;
  std::string name = name_of(owner);
  if (taken.contains(name)) name = plain_name(owner.parent().name() + "_" + name);
  const std::string stem = name.substr(0, kMaxNameLength - 8);
  for (int copy = 2; !taken.insert(name).second; ++copy) name = fmt::format("{}_{}", stem, copy);
  return name;
}

}  // namespace

void read_sensors(Recording& recording, const Note& note) {
  std::set<std::string> taken;
  std::vector<std::string> skipped;
  size_t unplaced = 0;
  for (const Node& log : recording.contents.logs) {
    if (is_about_pulses(log)) continue;
    SensorLog sensor{sensor_name(log, taken)};
    const std::optional<Series> series = try_read_series(log, recording.contents.entry);
    if (!series || series->times_ns.size() != series->values.size()) {
      skipped.push_back(sensor.name);
      continue;
    }
    sensor.unit = series->unit;
    unplaced += place_readings(recording, *series, sensor);
    recording.sensors.push_back(std::move(sensor));
  }
  if (!skipped.empty())
    note(fmt::format("these logs cannot be read as numbers over time, and are left out: {}",
                     fmt::join(skipped, ", ")));
  if (unplaced > 0) {
    note(fmt::format("{} readings come after the last pulse or have no time, and are left out",
                     unplaced));
  }
}

}  // namespace halvard::nexus
