#include "pipeline/ingest/checks/known_sensors.hpp"

#include <algorithm>

#include "pipeline/ingest/orders/saved_description.hpp"

namespace halvard::ingest {

void KnownSensors::follow(const Record& record, bool after_skip) {
  // The first record comes after a skip too, as the stream is read from its end.
  if (after_skip || skipped_at_ == Instant::max()) skipped_at_ = env_.now();
  if (!record.settings) return;
  take(record.settings->revision);
  skipped_at_.reset();
}

void KnownSensors::take(const Revision& revision) {
  if (revision.version <= version_) return;
  version_ = revision.version;
  described_ = revised(first_, revision.parts);
  for (const FormerSensor& former : revision.former_sensors)
    described_.sources.at(former.source).former_sensors.push_back(former);
}

bool KnownSensors::can_judge(SourceIndex source, const std::vector<Reading>& readings,
                             Instant arrived) {
  const SourceSpec& spec = described_.sources[source];
  const auto known = [&spec](const Reading& reading) {
    return std::ranges::find(spec.sensors, reading.name, &Sensor::name) != spec.sensors.end();
  };
  const bool follows = !skipped_at_ || *skipped_at_ < fresh_at_;
  if (spec.kind != SourceKind::kSensors || readings.empty() || arrived <= fresh_at_ ||
      (follows && std::ranges::all_of(readings, known))) {
    if (!asking_) fetching_.reset();
    return true;
  }
  if (std::exchange(asking_, true)) return false;
  fetching_ = fetch_revision(log_, first_.stream_of(kTimingSource),
                             [this, began = env_.now()](const Revision& revision) {
                               take(revision);
                               fresh_at_ = began;
                               asking_ = false;
                             });
  return false;
}

}  // namespace halvard::ingest
