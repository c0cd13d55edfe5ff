#include "pipeline/frames/sensor_lives.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "model/instrument/revision.hpp"

namespace halvard {
namespace {

/// By how many pulses a new sensor's first reading may be stamped before it began.
constexpr uint64_t kEarliestStamp = 60;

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
  std::set<std::pair<SourceIndex, std::string>> ended;
  for (const FormerSensor& former : now.former_sensors) {
    if (std::ranges::count(before.former_sensors, former) == 0)
      ended.emplace(former.source, former.name);
  }
  const auto add = [&](const SensorSet& these, const SensorSet& unless, bool begins) {
    for (const auto& sensor : these) {
      if (!unless.contains(sensor) || ended.contains({std::get<0>(sensor), std::get<1>(sensor)}))
        changes.push_back({std::get<0>(sensor), std::get<1>(sensor), at, begins});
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

bool SensorLives::holds(SourceIndex source, const Reading& reading, Pulse pulse) const {
  const auto found = changes_.find({source, reading.name});
  if (found == changes_.end()) return true;
  bool exists = true;
  for (const SensorChange& change : found->second) {
    if (change.at > pulse) break;
    if (!change.begins && reading.pulse < change.at) return false;
    // An old program's readings from while there was no such sensor are not its successor's.
    if (!exists && reading.pulse + kEarliestStamp < change.at) return false;
    exists = change.begins;
  }
  return exists;
}

bool SensorLives::outdates(SourceIndex source, const std::string& name, int64_t saved_ns,
                           Pulse pulse) const {
  const auto found = changes_.find({source, name});
  return found != changes_.end() && std::ranges::any_of(found->second, [&](const auto& change) {
           return change.at <= pulse && saved_ns < change.ordered_ns;
         });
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
