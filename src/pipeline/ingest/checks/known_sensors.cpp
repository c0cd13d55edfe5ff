#include "pipeline/ingest/checks/known_sensors.hpp"

#include <algorithm>

#include "model/instrument/sensor_generations.hpp"
#include "pipeline/ingest/orders/saved_description.hpp"

namespace halvard::ingest {
namespace {

/// A reading that arrives within this counts as taken on arrival. Otherwise one that is sent right
/// after an edit could seem older than the edit, which an ingest may learn of a little later.
constexpr Duration kPromptReading = 200ms;

}  // namespace

void KnownSensors::follow(const Record& record, bool after_skip) {
  // The first record comes after a skip too, as the stream is read from its end.
  if (after_skip || skipped_at_ == Instant::max()) skipped_at_ = env_.now();
  if (!record.settings) return;
  take(record);
  skipped_at_.reset();
}

void KnownSensors::take(const Record& record) {
  if (!record.settings) return;
  const Offset at = record.ordered ? record.ordered->settings_at : Offset{};
  if (at < stated_at_) return;
  stated_at_ = at;
  version_ = record.settings->revision.version;
  Revision sensors =
      only_sensors(record.planned_sensors ? *record.planned_sensors : record.settings->revision);
  if (sensors == sensors_) return;
  sensors_ = std::move(sensors);
  learnt_at_ = env_.now();
  described_ = with_sensors_of(first_, sensors_);
}

uint64_t KnownSensors::least_version(const SensorWatch& watch, Instant arrived,
                                     Duration waited) const {
  const bool across = learnt_at_ && waited > kPromptReading && waited > arrived - *learnt_at_;
  return across ? std::min(watch.heard, version_) : version_;
}

bool KnownSensors::can_judge(SourceIndex source, const SensorWatch& watch,
                             const std::vector<Reading>& readings, Instant arrived) {
  const SourceSpec& spec = described_.sources[source];
  const auto known = [&spec](const Reading& reading) {
    const auto sensor = std::ranges::find(spec.sensors, reading.name, &Sensor::name);
    return sensor != spec.sensors.end() && (!reading.unit || reading.unit == sensor->unit);
  };
  const bool follows = stated_at_ >= watch.described && (!skipped_at_ || *skipped_at_ < fresh_at_);
  if (spec.kind != SourceKind::kSensors || readings.empty() || arrived <= fresh_at_ ||
      (follows && std::ranges::all_of(readings, known))) {
    if (!asking_) fetching_.reset();
    return true;
  }
  if (std::exchange(asking_, true)) return false;
  fetching_ = fetch_settings_record(log_, first_.stream_of(kTimingSource),
                                    [this, began = env_.now()](const Record& record) {
                                      take(record);
                                      fresh_at_ = began;
                                      asking_ = false;
                                    });
  return false;
}

}  // namespace halvard::ingest
