#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/pulse_finder.hpp"
#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/series.hpp"
#include "formats/batch.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::nexus {
namespace {

/// In an export, a sensor may have any name but those of its own logs of pulses.
bool is_about_pulses(const Node& log, bool exported) {
  const std::array names{kChargeLog, kRawChargeLog, kVetoBitsLog, kVetoedLog, kPulseIdLog};
  return std::ranges::count(names, log.name()) > 0 ||
         (exported && log.name() == kPeriodLog && own_period_log(log.parent().parent())) ||
         (!exported && (log.name() == "pulse_charge" || log.parent().name() == "framelog"));
}

/// What an export's log states of its readings besides times and values. Each is empty unless it
/// has them all.
struct Remarks {
  std::vector<int64_t> ids;
  std::vector<int64_t> placements;
  std::vector<int64_t> earliest;
  std::vector<int64_t> latest;
  std::vector<int64_t> alarms;
  std::vector<int64_t> valid;
  std::vector<int64_t> ages;
  std::vector<std::string> texts;
};

Remarks remarks_in(const Recording& recording, const Node& log, size_t readings) {
  const auto read = [&](const char* name) {
    const std::optional<Node> found = recording.renumbering.empty() ? std::nullopt : log.find(name);
    return found && found->size() == readings ? found->read<int64_t>() : std::vector<int64_t>();
  };
  Remarks stated{read(kPulseIdLog),     read(kPlacementLog), read(kEarliestPulseLog),
                 read(kLatestPulseLog), read(kAlarmLog),     read(kValidLog),
                 read(kAgeLog)};
  if (recording.renumbering.empty()) return stated;
  if (const std::optional<Node> texts = log.find(kTextLog)) stated.texts = texts->texts();
  if (!stated.texts.empty() && stated.texts.size() != readings)
    log.fail("it needs a text for each reading, or none");
  if (std::ranges::any_of(stated.alarms, [](uint64_t one) { return one >= kAlarmNames.size(); }))
    log.fail("it has an unknown alarm");
  if (!log.find(kPlacementLog)) return stated;
  bool sound =
      stated.placements.size() + stated.earliest.size() + stated.latest.size() == 3 * readings;
  for (size_t at = 0; sound && at < readings; ++at) {
    sound = stated.placements[at] >= 0 && stated.placements[at] < std::ssize(kPlacingNames) &&
            (stated.latest[at] < 0 || stated.earliest[at] <= stated.latest[at]);
  }
  if (!sound) log.fail("it needs a known placement and a range of pulses for each reading");
  return stated;
}

/// An export's ID, counted from the recording's first pulse, which it may lie before.
Pulse bound_of(const Recording& recording, int64_t id) {
  const auto own = std::min(static_cast<uint64_t>(id), kPulseLimit.value);
  const auto [first_id, first] = *recording.renumbering.begin();
  const auto [last_id, last] = *recording.renumbering.rbegin();
  if (own < first_id) return {first - (first_id - own) * recording.stride};
  return {static_cast<uint64_t>(
      renumbered(recording, id).value_or(last + (own - last_id) * recording.stride))};
}

void add_placement(const Recording& recording, const Remarks& stated, size_t at, Reading& reading) {
  if (stated.placements.empty()) return;
  reading.placement = static_cast<Placing>(stated.placements[at]);
  if (!reading.has_range()) return;
  reading.earliest = stated.earliest[at] < 0 ? Pulse{-kPulseLimit.value}
                                             : bound_of(recording, stated.earliest[at]);
  reading.latest = stated.latest[at] < 0 ? kPulseLimit : bound_of(recording, stated.latest[at]);
}

/// How old a reading from before the first pulse is at the ID before that, where it is played. An
/// export states that, since a reading's time may be that of the value's last change.
int64_t opening_age(const Recording& recording, const Reading& reading) {
  if (reading.age_ns == kUnknownAge) return kUnknownAge;
  const PulseInfo& first = recording.pulses.front();
  int64_t age_ns = reading.age_ns;
  if (recording.renumbering.empty() && reading.time_ns > 0 && first.time_ns > reading.time_ns)
    age_ns = first.time_ns - reading.time_ns;
  const double early_ns = static_cast<double>(first.pulse.value + 1) * recording.period_ns;
  return std::max<int64_t>(age_ns - static_cast<int64_t>(std::fmin(std::ceil(early_ns), 1e18)), 0);
}

/// Of the readings before the first pulse, only the one in force is kept. Returns
/// how many others had no place.
size_t place_readings(const Recording& recording, const PulseFinder& finder, const Series& series,
                      const Remarks& stated, SensorLog& sensor) {
  const std::vector<int64_t>& ids = stated.ids;
  std::optional<Reading>& in_force = sensor.in_force;
  size_t unplaced = 0;
  for (size_t at = 0; at < series.times_ns.size(); ++at) {
    Reading reading{{}, sensor.name, series.values[at], series.times_ns[at]};
    const std::optional<int64_t> pulse =
        ids.empty() ? finder.id_at(reading.time_ns) : renumbered(recording, ids[at]);
    if (reading.time_ns == kBadTime) reading.time_ns = 0;
    reading.valid = std::isfinite(reading.value);
    if (!stated.texts.empty() && (stated.valid.empty() || stated.valid[at] != 0)) {
      if (!std::exchange(reading.valid, true) || !stated.texts[at].empty())
        reading.text = stated.texts[at];
    }
    if (!stated.alarms.empty()) reading.alarm = static_cast<Alarm>(stated.alarms[at]);
    if (!reading.valid) reading.value = 0;
    if (!stated.ages.empty()) reading.age_ns = std::max<int64_t>(stated.ages[at], 0);
    add_placement(recording, stated, at, reading);
    if (!pulse) {
      ++unplaced;
    } else if (*pulse >= 0) {
      reading.pulse = Pulse{static_cast<uint64_t>(*pulse)};
      sensor.readings.push_back(std::move(reading));
    } else if (!in_force || reading.time_ns >= in_force->time_ns) {
      in_force = std::move(reading);
    }
  }
  if (in_force) in_force->age_ns = opening_age(recording, *in_force);
  std::ranges::stable_sort(sensor.readings, {}, &Reading::time_ns);
  return unplaced;
}

/// The group that a log is named by.
Node owner_of(const Node& log) {
  return log.name() == "value_log" || log.name() == "value" ? log.parent() : log;
}

struct FoundLog {
  Node owner;
  /// Nothing if it cannot be read.
  std::optional<Series> series;
};

bool are_copies(const FoundLog& one, const FoundLog& other) {
  return one.series && other.series && one.series->is_copy_of(*other.series);
}

/// In the file's order, without copies. `namesakes` gets the positions of those of each name.
std::vector<FoundLog> find_logs(const Recording& recording,
                                std::map<std::string, std::vector<size_t>>& namesakes) {
  std::vector<FoundLog> logs;
  const bool exported = is_export(recording.contents.entry);
  for (const Node& log : recording.contents.logs) {
    if (is_about_pulses(log, exported)) continue;
    FoundLog found{exported ? log : owner_of(log)};
    try {
      found.series = read_sensor_series(log, recording.clock);
    } catch (const Ambiguous& doubt) {
      found.series = Series{.time_fault = doubt.what(), .times_are_ambiguous = true};
    } catch (const Error&) {
      found.series.reset();
    }
    std::vector<size_t>& others = namesakes[name_of(found.owner)];
    if (std::ranges::any_of(others, [&](size_t at) { return are_copies(logs[at], found); }))
      continue;
    others.push_back(logs.size());
    logs.push_back(std::move(found));
  }
  return logs;
}

/// Logs of one name all get their group's name before it, and the bare name is in doubt.
std::vector<std::string> name_logs(const std::vector<FoundLog>& logs,
                                   const std::map<std::string, std::vector<size_t>>& namesakes,
                                   std::map<std::string, std::string>& doubts) {
  std::vector<std::string> names(logs.size());
  std::set<std::string> taken;
  for (const auto& [name, positions] : namesakes) taken.insert(name);
  for (const auto& [name, positions] : namesakes) {
    names[positions[0]] = name;
    if (positions.size() == 1) continue;
    std::vector<std::string> choices;
    for (const size_t at : positions) {
      std::string& own = names[at] = plain_name(logs[at].owner.parent().name() + "_" + name);
      const std::string stem = own.substr(0, kMaxNameLength - 8);
      for (int copy = 2; !taken.insert(own).second; ++copy) own = fmt::format("{}_{}", stem, copy);
      choices.push_back(fmt::format("'{}' for {}", own, logs[at].owner.path()));
    }
    doubts[name] =
        fmt::format("several logs have that name; call it {}", fmt::join(choices, ", or "));
  }
  return names;
}

}  // namespace

void read_sensors(Recording& recording, const Note& note) {
  std::map<std::string, std::vector<size_t>> namesakes;
  const std::vector<FoundLog> logs = find_logs(recording, namesakes);
  const std::vector<std::string> names = name_logs(logs, namesakes, recording.sensor_doubts);
  std::vector<std::string> skipped;
  const PulseFinder finder(recording);
  size_t unplaced = 0;
  bool any_by_time = false;
  for (size_t at = 0; at < logs.size(); ++at) {
    const std::optional<Series>& series = logs[at].series;
    if (series && series->times_are_ambiguous) {
      recording.sensor_doubts[names[at]] = series->time_fault;
      recording.sensors.push_back({names[at], series->unit});
    } else if (!series || series->times_ns.size() != series->values.size()) {
      skipped.push_back(names[at]);
    } else {
      SensorLog& sensor = recording.sensors.emplace_back(SensorLog{names[at], series->unit});
      const Remarks stated = remarks_in(recording, logs[at].owner, series->values.size());
      unplaced += place_readings(recording, finder, *series, stated, sensor);
      any_by_time = any_by_time || (stated.ids.empty() && !sensor.readings.empty());
    }
  }
  if (finder.strays() > 0 && any_by_time) {
    note(fmt::format(
        "{} pulse times are out of order; a reading whose time fits two pulses may go with either",
        finder.strays()));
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
