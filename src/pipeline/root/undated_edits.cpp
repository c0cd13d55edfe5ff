#include "pipeline/root/undated_edits.hpp"

#include <algorithm>

#include "formats/commands.hpp"

namespace halvard::root {

std::vector<SensorChange> dated_sensor_changes(const Instrument& first, const Revision& before,
                                               const std::vector<PlannedChange>& planned,
                                               const Revision& now, Pulse closed,
                                               int64_t received_ns) {
  // An entry carries out only the first edit that is due, and may close the pulses up to the next.
  std::optional<uint64_t> planned_id;
  for (const PlannedChange& one : planned) {
    if (one.kind == static_cast<uint8_t>(Command::Kind::kSetDescription) &&
        one.pulse_id <= id_of(closed)) {
      planned_id = std::min(planned_id.value_or(UINT64_MAX), one.pulse_id);
    }
  }
  const Pulse at{closed.value - id_of(closed) + planned_id.value_or(id_of(closed))};
  std::vector<SensorChange> changes = sensor_changes(first, before, now, at);
  for (SensorChange& change : changes) {
    if (!planned_id && !change.begins) change.ordered_ns = received_ns;
  }
  return changes;
}

void UndatedEdits::take(const Record& record) {
  if (record.orders_end || !record.ordered) return;
  if (record.settings && record.settings->revision.version > revision_.version) {
    const Revision& now = record.settings->revision;
    const std::vector<SensorChange> changes =
        dated_sensor_changes(*first_, revision_, planned_, now, record.closed, record.received_ns);
    // The others are found when their window is published.
    if (std::ranges::any_of(changes, &SensorChange::ordered_ns))
      changes_.insert(changes_.end(), changes.begin(), changes.end());
    revision_ = now;
  }
  planned_ = record.ordered->planned;
}

std::vector<SensorChange> UndatedEdits::take_at(Pulse begin) {
  std::vector<SensorChange> due;
  for (SensorChange& change : std::exchange(changes_, {})) {
    if (change.at >= begin) (change.at == begin ? due : changes_).push_back(std::move(change));
  }
  return due;
}

}  // namespace halvard::root
