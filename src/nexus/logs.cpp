#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "instrument/spelling.hpp"
#include "nexus/layout.hpp"
#include "nexus/recording.hpp"
#include "nexus/units.hpp"

namespace halvard::nexus {
namespace {

struct Series {
  std::string unit;
  std::vector<double> values;
  /// Empty if the log has no times.
  std::vector<int64_t> times_ns;
};

/// Nothing unless it has one number for each time.
std::optional<Series> read_series(const Node& log, const Node& entry) {
  const std::optional<Node> values = log.find("value");
  const std::optional<Node> times = log.find("time");
  if (!values || !values->holds_numbers() || values->size() > Node::kMaxRead) return std::nullopt;
  if (times && (!times->holds_numbers() || times->size() != values->size())) return std::nullopt;
  const std::string time_unit = times ? times->attribute("units") : "";
  if (!time_unit.empty() && !nanoseconds_in(time_unit)) return std::nullopt;
  return Series{values->attribute("units"), values->read<double>(),
                times ? read_times(*times, time_unit_of(*times), entry) : std::vector<int64_t>()};
}

/// The last pulse that began by `time_ns`, or -1. There is none long after the last.
std::optional<int64_t> pulse_at(const Recording& recording, int64_t time_ns) {
  const std::vector<PulseInfo>& pulses = recording.pulses;
  if (time_ns == kBadTime || pulses[0].time_ns == kBadTime ||
      time_ns - pulses.back().time_ns > std::llround(recording.period_ns)) {
    return std::nullopt;
  }
  return std::partition_point(pulses.begin(), pulses.end(),
                              [&](const PulseInfo& pulse) { return pulse.time_ns <= time_ns; }) -
         pulses.begin() - 1;
}

/// Calls `set(pulse, value)` by position if the log has a value for each pulse, or else by time.
template <class Set>
void apply_to_pulses(Recording& recording, const Node& log, const Series& series, const Note& note,
                     Set set) {
  size_t unplaced = 0;
  for (size_t at = 0; at < series.values.size(); ++at) {
    auto pulse = static_cast<int64_t>(at);
    if (series.values.size() != recording.pulses.size()) {
      const bool timed = at < series.times_ns.size() && series.times_ns[at] != kBadTime;
      pulse = timed
                  ? pulse_at(recording, series.times_ns[at] + std::llround(recording.period_ns / 2))
                        .value_or(-1)
                  : -1;
    }
    if (pulse >= 0 && std::isfinite(series.values[at]) && series.values[at] >= 0) {
      set(recording.pulses[pulse], series.values[at]);
    } else {
      ++unplaced;
    }
  }
  if (unplaced > 0)
    note(fmt::format("{}: {} values fit no pulse, and are left out", log.path(), unplaced));
}

/// The first of these names that a log has.
const Node* find_log(const Recording& recording, std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    const auto found = std::ranges::find(recording.contents.logs, name, &Node::name);
    if (found != recording.contents.logs.end()) return &*found;
  }
  return nullptr;
}

void read_pulse_logs(Recording& recording, const Note& note) {
  const Node& entry = recording.contents.entry;
  const Node* log = find_log(recording, {kRawChargeLog, kChargeLog, "pulse_charge"});
  const std::optional<Series> charge = log != nullptr ? read_series(*log, entry) : std::nullopt;
  // ISIS writes microamp-hours, at times without saying so.
  const std::optional<double> unit =
      charge ? microamp_hours_in(charge->unit.empty() ? "uAh" : charge->unit) : std::nullopt;
  if (charge && unit) {
    apply_to_pulses(recording, *log, *charge, note,
                    [&](PulseInfo& pulse, double value) { pulse.charge_uah += value * *unit; });
  } else {
    note("there is no proton_charge log in a known unit, so every pulse has a charge of 0");
  }
  log = find_log(recording, {kVetoBitsLog});
  if (const std::optional<Series> bits = log != nullptr ? read_series(*log, entry) : std::nullopt) {
    apply_to_pulses(recording, *log, *bits, note, [](PulseInfo& pulse, double value) {
      pulse.veto_bits |= static_cast<uint32_t>(std::min(value, 0x1p32 - 1));
    });
  }
}

bool is_about_pulses(const Node& log) {
  const std::array names{kChargeLog, kRawChargeLog, kVetoBitsLog,
                         kVetoedLog, kPulseIdLog,   "pulse_charge"};
  return std::ranges::count(names, log.name()) > 0 || log.parent().name() == "framelog";
}

/// Of the readings before the first pulse, only the one in force is kept. Returns how many others
/// had no place.
size_t place_readings(const Recording& recording, const Series& series, SensorLog& sensor) {
  std::optional<Reading> in_force;
  size_t unplaced = 0;
  for (size_t at = 0; at < series.times_ns.size(); ++at) {
    Reading reading{{}, sensor.name, series.values[at], series.times_ns[at]};
    const std::optional<int64_t> pulse = pulse_at(recording, reading.time_ns);
    if (!pulse || !std::isfinite(reading.value)) {
      ++unplaced;
    } else if (*pulse >= 0) {
      reading.pulse.value = static_cast<uint64_t>(*pulse);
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

void read_logs(Recording& recording, const Note& note) {
  read_pulse_logs(recording, note);
  std::set<std::string> taken;
  std::vector<std::string> skipped;
  size_t unplaced = 0;
  for (const Node& log : recording.contents.logs) {
    if (is_about_pulses(log)) continue;
    SensorLog sensor{sensor_name(log, taken)};
    const std::optional<Series> series = read_series(log, recording.contents.entry);
    if (!series || series->times_ns.size() != series->values.size()) {
      skipped.push_back(sensor.name);
      continue;
    }
    sensor.unit = series->unit;
    unplaced += place_readings(recording, *series, sensor);
    recording.sensors.push_back(std::move(sensor));
  }
  if (!skipped.empty())
    note(fmt::format("these logs are not numbers over time, and are left out: {}",
                     fmt::join(skipped, ", ")));
  if (unplaced > 0) {
    note(fmt::format("{} readings come after the last pulse or are not numbers, and are left out",
                     unplaced));
  }
}

}  // namespace halvard::nexus
