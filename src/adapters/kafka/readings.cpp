#include "adapters/kafka/readings.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "pipeline/ingest/checks/admission.hpp"

namespace halvard::kafka {
namespace {

constexpr uint64_t kFaultBits = 0xff;
/// The one of those that stands for `is_refused`.
constexpr uint64_t kRefusedBit = 0x80;
constexpr uint64_t kDisplacedBit = 0x40;
/// The bits between these and the flags also depend on the sensor's names in Kafka.
constexpr uint64_t kNameBits = ~uint64_t{0xffffff};
constexpr double kInvalid = std::numeric_limits<double>::quiet_NaN();

struct PackedSensor {
  uint64_t hash_and_faults = 0;
  int64_t time_ns = 0;
  double value = 0;
};

uint64_t hash_of(const std::string& text) {
  return checksum(Bytes::copy_of(text).span());
}

uint64_t hash_of_sensors(const Instrument& instrument) {
  std::string all;
  for (const SourceSpec& source : instrument.sources) {
    for (const Sensor& sensor : source.sensors)
      all += fmt::format("{} {} {}\n", source.name, sensor.name, sensor.unit);
  }
  return hash_of(all);
}

uint64_t tag_of(const std::string& kafka_names) {
  return (1 + (hash_of(kafka_names) % 0xffff)) << 8U;
}

bool same_value(double one, double other) {
  return one == other || (std::isnan(one) && std::isnan(other));
}

}  // namespace

Readings::Readings(const Instrument& instrument, const Config& config, Checkpoint& checkpoint,
                   HeldMessages& held)
    : checkpoint_(checkpoint), held_(held), applied_before_ns_(checkpoint.progress.validity_ns) {
  Progress& progress = checkpoint.progress;
  std::map<uint64_t, PackedSensor> saved;
  const auto bytes = progress.sensors.span();
  for (size_t at = 0; at + sizeof(PackedSensor) <= bytes.size(); at += sizeof(PackedSensor)) {
    PackedSensor packed;
    std::memcpy(&packed, &bytes[at], sizeof(packed));
    saved[packed.hash_and_faults & kNameBits] = packed;
  }
  std::map<std::string, std::string> kafka_names;
  for (const auto& [theirs, ours] : config.names) kafka_names[ours] += theirs + '\n';
  // A new unit or source ends a reading in Halvard, and then its repeat is news.
  const uint64_t described = hash_of_sensors(instrument);
  const uint64_t was = std::exchange(progress.described, described);
  const bool redescribed = was != 0 && was != described;
  const bool all_displaced = std::exchange(progress.readings_displaced, false);
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const Sensor& sensor : instrument.sources[source].sensors) {
      const uint64_t bare = hash_of(sensor.name) & ~kFaultBits;
      const uint64_t hash = bare ^ tag_of(kafka_names[sensor.name]);
      PackedSensor packed = saved[bare & kNameBits];
      const uint64_t had = packed.hash_and_faults & ~kFaultBits;
      // Earlier bridges saved no tag.
      if (had != 0 && had != bare && had != hash) packed = {.hash_and_faults = kDisplacedBit};
      const auto& [flags, time_ns, value] = packed;
      const auto named = progress.readings_by_name.find(sensor.name);
      const LastReading last =
          named == progress.readings_by_name.end() ? LastReading{time_ns, value} : named->second;
      sensors_[sensor.name] = {
          source, hash, last,
          static_cast<uint8_t>(flags & kFaultBits & ~kRefusedBit & ~kDisplacedBit),
          (flags & kRefusedBit) != 0 || (redescribed && last.time_ns != 0)};
      if (all_displaced || (flags & kDisplacedBit) != 0) displaced_.insert(sensor.name);
    }
  }
}

std::optional<Incident> Readings::take(const Record& record, const std::string& sensor,
                                       const ReadingMessage& message) {
  const State& state = sensors_.at(sensor);
  const int64_t time_ns = message.time_ns;
  const auto conflict = [&](Origin origin) {
    const auto cause = fmt::format("'{}' has two values for one time", sensor);
    return Incident{origin, "conflict", cause, time_ns, 0, state.source};
  };
  Value value{record.origin, record.written_ns, message.value.value_or(kInvalid)};
  if (!std::isfinite(value.number)) value.number = kInvalid;
  if (time_ns < state.last.time_ns) {
    const auto cause = fmt::format("a reading of '{}' came after a newer one", sensor);
    return Incident{record.origin, "late", cause, time_ns, 0, state.source};
  }
  if (time_ns == state.last.time_ns) {
    if (!same_value(value.number, state.last.value)) return conflict(record.origin);
    if (!state.is_refused) return std::nullopt;
  }
  std::optional<Value>& kept = waiting_[{time_ns, sensor}].value;
  if (!kept) kept = value;
  // The lower origin wins, whichever was read first.
  if (value.origin < kept->origin) std::swap(value, *kept);
  if (same_value(value.number, kept->number)) return std::nullopt;
  return conflict(value.origin);
}

void Readings::take(const Record& record, const std::string& sensor,
                    const ValidityMessage& message) {
  const bool dated =
      is_date(message.time_ns) && message.time_ns - kMaxClockLeadNs <= record.written_ns;
  const int64_t time_ns = dated ? message.time_ns : record.written_ns;
  const auto [partition, offset] = record.origin;
  if (held_.is_skipped(record.origin)) {
    // One that was dropped for its time has not taken effect.
    if (time_ns - kMaxClockLeadNs <= checkpoint_.progress.closed_ns) {
      note_applied(record.origin, time_ns);
    }
  } else if (time_ns >= checkpoint_.progress.validity_ns ||
             offset >= checkpoint_.places[partition].validity_end) {
    waiting_[{time_ns, sensor}].validity[record.origin] = message;
  }
}

void Readings::note_applied(Origin origin, int64_t time_ns) {
  held_.skip(origin);
  applied_.push_back(origin);
  applied_before_ns_ = std::max(applied_before_ns_, time_ns + 1);
}

void Readings::sum_up_validity() {
  const auto has_validity = [](const auto& entry) { return !entry.second.validity.empty(); };
  if (std::any_of(waiting_.begin(), waiting_.lower_bound({applied_before_ns_, ""}), has_validity)) {
    return;
  }
  checkpoint_.progress.validity_ns = applied_before_ns_;
  for (Place& place : checkpoint_.places) place.validity_end = place.next;
  for (const Origin origin : applied_) held_.unskip(origin);
  applied_.clear();
}

void Readings::release(int64_t before_ns, NumberedPulse& pulse) {
  while (first_ns() < before_ns && pulse.readings.size() < ingest::kMaxPulseReadings) {
    const auto entry = waiting_.extract(waiting_.begin());
    const auto& [time_ns, sensor] = entry.key();
    const auto& [value, validity] = entry.mapped();
    State& state = sensors_.at(sensor);
    const bool was_valid = state.faults == 0;
    for (const auto& [origin, message] : validity) {
      state.faults = message.valid ? state.faults & ~message.cause : state.faults | message.cause;
      note_applied(origin, time_ns);
    }
    if (value) state.last = {time_ns, value->number};
    const bool valid = state.faults == 0;
    const bool changed = valid ? value || !was_valid : was_valid;
    if (changed && state.last.time_ns != 0) {
      const bool usable = valid && !std::isnan(state.last.value);
      pulse.readings.push_back({pulse.info.pulse, sensor, usable ? state.last.value : 0,
                                std::max(time_ns, state.last.time_ns), usable});
      state.is_refused = false;
      pulse.reading_origins.push_back(value ? value->origin : validity.rbegin()->first);
    }
  }
  restate(pulse);
}

/// A sensor that Kafka has told nothing of has no value.
void Readings::restate(NumberedPulse& pulse) {
  for (const Reading& reading : pulse.readings) displaced_.erase(reading.name);
  if (pulse.readings.size() + displaced_.size() > ingest::kMaxPulseReadings) return;
  for (const std::string& sensor : std::exchange(displaced_, {})) {
    State& state = sensors_.at(sensor);
    const bool usable =
        state.faults == 0 && state.last.time_ns != 0 && !std::isnan(state.last.value);
    pulse.readings.push_back({pulse.info.pulse, sensor, usable ? state.last.value : 0,
                              usable ? state.last.time_ns : pulse.info.time_ns, usable});
    pulse.reading_origins.push_back({0, -1});
    state.is_refused = false;
  }
}

std::optional<SourceIndex> Readings::drop(const HeldTime& message) {
  for (auto entry = waiting_.lower_bound({message.time_ns, ""});
       entry != waiting_.end() && entry->first.first == message.time_ns; ++entry) {
    auto& [value, validity] = entry->second;
    if (value && value->origin == message.origin) {
      value.reset();
    } else if (validity.erase(message.origin) == 0) {
      continue;
    }
    const SourceIndex source = source_of(entry->first.second);
    if (!value && validity.empty()) waiting_.erase(entry);
    return source;
  }
  return std::nullopt;
}

void Readings::list(std::vector<HeldTime>& times) const {
  for (const auto& [key, change] : waiting_) {
    if (change.value) times.push_back({change.value->origin, key.first, change.value->written_ns});
    for (const auto& [origin, message] : change.validity) {
      times.push_back({origin, key.first, key.first});
    }
  }
}

void Readings::save() const {
  Progress& progress = checkpoint_.progress;
  std::vector<PackedSensor> packed;
  for (const auto& [name, state] : sensors_) {
    const uint64_t flags = state.faults | (state.is_refused ? kRefusedBit : 0) |
                           (displaced_.contains(name) ? kDisplacedBit : 0);
    if (state.last.time_ns == 0 && flags == 0) continue;
    packed.push_back({state.hash | flags, state.last.time_ns, state.last.value});
  }
  progress.readings_by_name.clear();
  progress.sensors = Bytes::copy_of(std::span(reinterpret_cast<const uint8_t*>(packed.data()),
                                              packed.size() * sizeof(PackedSensor)));
}

}  // namespace halvard::kafka
