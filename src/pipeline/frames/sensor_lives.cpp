#include "pipeline/frames/sensor_lives.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "formats/released_readings.hpp"
#include "formats/sensor_of_reading.hpp"
#include "model/instrument/revision.hpp"

namespace halvard {
namespace {

/// Each one's source, name and unit.
using SensorSet = std::set<std::tuple<SourceIndex, std::string, std::string>>;

SensorSet sensors_under(const Instrument& first, const Revision& revision) {
  const Instrument instrument = revised(first, revision.parts);
  SensorSet sensors;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const Sensor& sensor : instrument.sources[source].sensors)
      sensors.emplace(source, sensor.name, sensor.unit);
  }
  return sensors;
}

}  // namespace

std::vector<SensorChange> sensor_changes(const Instrument& first, const Revision& before,
                                         const Revision& now, Pulse at) {
  std::vector<SensorChange> changes;
  if (before.version == now.version) return changes;
  // Several edits at one pulse may end a sensor and add another that is like it.
  std::map<std::pair<SourceIndex, std::string>, int64_t> ended;
  for (const FormerSensor& former : now.former_sensors) {
    if (std::ranges::count(before.former_sensors, former) > 0) continue;
    int64_t& ordered_ns = ended[{former.source, former.name}];
    ordered_ns = std::max(ordered_ns, former.ordered_ns);
  }
  const auto add = [&](const SensorSet& these, const SensorSet& unless, bool begins) {
    for (const auto& sensor : these) {
      const auto& [source, name, unit] = sensor;
      const auto end = ended.find({source, name});
      if (unless.contains(sensor) && end == ended.end()) continue;
      changes.push_back({source, name, at, begins, begins || end == ended.end() ? 0 : end->second});
    }
  };
  const SensorSet old = sensors_under(first, before);
  const SensorSet present = sensors_under(first, now);
  add(old, present, /*begins=*/false);
  add(present, old, /*begins=*/true);
  return changes;
}

void SensorLives::add(const SensorChange& change, Pulse oldest_open) {
  std::vector<SensorChange>& changes = changes_[{change.source, change.name}];
  changes.insert(std::ranges::upper_bound(changes, change.at, {}, &SensorChange::at), change);
  auto first_needed = changes.begin();
  for (auto one = changes.begin(); one != changes.end() && one->at <= oldest_open; ++one) {
    if (one->begins) continue;
    one->ordered_ns = std::max(one->ordered_ns, first_needed->ordered_ns);
    first_needed = one;
  }
  changes.erase(changes.begin(), first_needed);
}

bool SensorLives::has_ended(SourceIndex source, const Reading& reading, int64_t given_ns,
                            Pulse pulse, const Revision& newest) const {
  const auto found = changes_.find({source, reading.name});
  if (found == changes_.end() || !is_of(reading, 0)) return false;
  bool exists = true;
  for (const SensorChange& change : found->second) {
    if (change.at > pulse) break;
    if (!change.begins && ended_in_release(reading, given_ns, change.at, change.ordered_ns))
      return true;
    // An old program's readings from while there was no such sensor are not its successor's.
    if (!exists && reading.pulse + kEarliestStamp < change.at) return true;
    exists = change.begins;
  }
  // 14da856 kept the times of its orders only in the description.
  const auto ends_it = [&](const FormerSensor& former) {
    return former.source == source && former.name == reading.name && former.until <= pulse &&
           ended_in_release(reading, given_ns, former.until, former.ordered_ns);
  };
  return !exists || (!reading.generation && std::ranges::any_of(newest.former_sensors, ends_it));
}

std::vector<SensorChange> SensorLives::unrecorded_ends(
    const Instrument& first, const Revision& now,
    const std::vector<std::map<std::string, Reading>>& readings, Pulse at) const {
  std::set<std::pair<SourceIndex, std::string>> gone;
  // A source that is behind may have readings of the first description's still to come.
  for (const auto& [source, name, unit] : sensors_under(first, {})) gone.emplace(source, name);
  for (SourceIndex source = 0; source < readings.size(); ++source) {
    for (const std::string& name : readings[source] | std::views::keys) gone.emplace(source, name);
  }
  for (const auto& [source, name, unit] : sensors_under(first, now)) gone.erase({source, name});
  std::vector<SensorChange> ends;
  for (const auto& sensor : gone) {
    if (!changes_.contains(sensor)) ends.push_back({sensor.first, sensor.second, at});
  }
  return ends;
}

}  // namespace halvard
