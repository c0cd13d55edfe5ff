#include "adapters/kafka/readings.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "model/instrument/unit_conversion.hpp"
#include "pipeline/ingest/checks/admission.hpp"

namespace halvard::kafka {
namespace {

constexpr uint64_t kFaultBits = 0xff;
/// The one of those that stands for `is_refused`.
constexpr uint64_t kRefusedBit = 0x80;
constexpr uint64_t kDisplacedBit = 0x40;
/// For `was_ahead`.
constexpr uint64_t kAheadBit = 0x20;
/// A fault: Kafka has stated another unit since the last value.
constexpr uint8_t kFormerUnitBit = 0x08;
/// A fault: messages have been lost since the last value.
constexpr uint8_t kUnwatchedBit = 0x10;
/// The cursor has room for so many units, of so many bytes. Any other is saved as not convertible.
constexpr size_t kMaxUnits = 128;
constexpr size_t kMaxUnitBytes = 24;
/// The bits between these and the flags also depend on the sensor's names in Kafka.
constexpr uint64_t kNameBits = ~uint64_t{0xffffff};
/// The cursor has the times of so many standing alarms. Under this key is the newest of the rest.
constexpr size_t kMaxAlarmTimes = 128;
constexpr uint64_t kOtherAlarms = 0;
/// So many readings may wait behind newer ones at a time.
constexpr size_t kMaxStrays = 64;
constexpr double kInvalid = std::numeric_limits<double>::quiet_NaN();

struct PackedSensor {
  uint64_t hash_and_faults = 0;
  int64_t time_ns = 0;
  double value = 0;
};

uint64_t hash_of(const std::string& text) {
  return checksum(Bytes::copy_of(text).span());
}

int64_t shift_of(const Instrument& instrument, const SourceSpec& source) {
  return source.shares_timing_clock ? 0 : instrument.pulse_clock_lead.count();
}

uint64_t hash_of_sensors(const Instrument& instrument) {
  std::string all;
  for (const SourceSpec& source : instrument.sources) {
    for (const Sensor& sensor : source.sensors)
      all += fmt::format("{} {} {}\n", source.name, sensor.name, sensor.unit);
    if (const int64_t shift_ns = shift_of(instrument, source); shift_ns != 0)
      all += fmt::format("{} {}\n", source.name, shift_ns);
  }
  return hash_of(all);
}

uint64_t hash_of_stray(const std::string& sensor, int64_t own_ns) {
  return hash_of(fmt::format("{} {}", sensor, own_ns));
}

uint64_t tag_of(const std::string& kafka_names) {
  return (1 + (hash_of(kafka_names) % 0xffff)) << 8U;
}

int64_t saved_alarm_ns(const Progress& progress, uint64_t hash) {
  for (const uint64_t key : {hash, kOtherAlarms}) {
    if (progress.invalid_since.contains(key)) return progress.invalid_since.at(key);
  }
  return 0;
}

bool same_value(double one, double other) {
  return one == other || (std::isnan(one) && std::isnan(other));
}

}  // namespace

Readings::Readings(const Instrument& instrument, const Config& config, Checkpoint& checkpoint,
                   HeldMessages& held, const PulseTimes& times, const Clocks& clocks)
    : checkpoint_(checkpoint),
      held_(held),
      times_(times),
      clocks_(clocks),
      lead_ns_(instrument.pulse_clock_lead.count()),
      applied_before_ns_(checkpoint.progress.validity_ns) {
  Progress& progress = checkpoint.progress;
  std::map<uint64_t, PackedSensor> saved;
  std::map<uint64_t, std::string> units;
  const auto bytes = progress.sensors.span();
  for (size_t at = 0; at + sizeof(PackedSensor) <= bytes.size(); at += sizeof(PackedSensor)) {
    PackedSensor packed;
    std::memcpy(&packed, &bytes[at], sizeof(packed));
    saved[packed.hash_and_faults & kNameBits] = packed;
    if (progress.unit_of.empty()) continue;
    units[packed.hash_and_faults & ~kFaultBits] =
        progress.units.at(progress.unit_of.at(at / sizeof(PackedSensor)));
  }
  std::map<std::string, std::string> kafka_names;
  for (const auto& [theirs, ours] : config.names) kafka_names[ours] += theirs + '\n';
  // A new unit or source ends a reading in Halvard, and then its repeat is news.
  const uint64_t described = hash_of_sensors(instrument);
  const uint64_t was = std::exchange(progress.described, described);
  const bool redescribed = was != 0 && was != described;
  // The held alarms may have other times now, so none of them is taken for done with.
  if (redescribed) progress.validity_ns = applied_before_ns_ = 0;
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
      const LastReading last{time_ns, value};
      State& state = sensors_[sensor.name] = {
          source,
          hash,
          last,
          static_cast<uint8_t>(flags & kFaultBits & ~(kRefusedBit | kDisplacedBit | kAheadBit)),
          (flags & kRefusedBit) != 0 || (redescribed && last.time_ns != 0),
          sensor.unit,
          had == hash ? units[had] : "",
          (flags & kAheadBit) != 0,
          instrument.sources[source].shares_timing_clock,
          shift_of(instrument, instrument.sources[source])};
      if (last.time_ns != 0) state.last.time_ns += state.shift_ns;
      if ((state.faults & ValidityMessage::kAlarm) != 0)
        state.invalid_ns = saved_alarm_ns(progress, hash) + state.shift_ns;
      if (all_displaced || (flags & kDisplacedBit) != 0) displaced_.insert(sensor.name);
    }
  }
}

std::optional<Incident> Readings::take(const Record& record, const std::string& sensor,
                                       const ReadingMessage& message) {
  const State& state = sensors_.at(sensor);
  const int64_t time_ns = message.time_ns + state.shift_ns;
  const auto conflict = [&](Origin origin) {
    const auto cause = fmt::format("'{}' has two values for one time", sensor);
    return Incident{origin, "conflict", cause, time_ns, 0, state.source};
  };
  Value value{record.origin, record.written_ns + state.shift_ns, message.value.value_or(kInvalid)};
  if (!std::isfinite(value.number)) value.number = kInvalid;
  if (time_ns < state.last.time_ns && !admits_stray({time_ns, sensor}, record.origin)) {
    const auto cause =
        fmt::format("a reading of '{}' is left out, as too many came after newer ones", sensor);
    return Incident{record.origin, "late", cause, time_ns, 0, state.source};
  }
  if (time_ns == state.last.time_ns) {
    if (!same_value(value.number, state.last.value)) return conflict(record.origin);
    if (!state.is_refused && (state.faults & kUnwatchedBit) == 0) return std::nullopt;
  }
  std::optional<Value>& kept = waiting_[{time_ns, sensor}].value;
  if (!kept) {
    kept = value;
    arrivals_.push_back({{time_ns, sensor}, record.origin, was_read(record.origin)});
  }
  // The lower origin wins, whichever was read first.
  if (value.origin < kept->origin) std::swap(value, *kept);
  if (same_value(value.number, kept->number)) return std::nullopt;
  return conflict(value.origin);
}

void Readings::take(const Record& record, const std::string& sensor,
                    const ValidityMessage& message) {
  // A forwarder sends one for each update that happens to have no unit.
  if (message.cause == ValidityMessage::kUnit && message.unit.empty()) return;
  // Kafka's timestamp may be by either clock.
  const bool dated =
      is_date(message.time_ns) &&
      message.time_ns - kMaxClockLeadNs <= record.written_ns + std::max<int64_t>(lead_ns_, 0);
  int64_t time_ns =
      dated ? message.time_ns + sensors_.at(sensor).shift_ns : record.written_ns + lead_ns_;
  const bool of_connection = message.cause == ValidityMessage::kConnection;
  if (of_connection) time_ns = order_connection(record.origin, sensor, time_ns, message.valid);
  const auto [partition, offset] = record.origin;
  if (held_.is_skipped(record.origin)) {
    // One that was dropped for its time has not taken effect.
    if (time_ns - kMaxClockLeadNs <= checkpoint_.progress.closed_ns) {
      note_applied(record.origin, time_ns);
    }
  } else if (time_ns >= checkpoint_.progress.validity_ns ||
             offset >= checkpoint_.places[partition].validity_end) {
    waiting_[{time_ns, sensor}].validity[record.origin] = message;
    if (of_connection) connections_[sensor][record.origin] = time_ns;
    arrivals_.push_back({{time_ns, sensor},
                         record.origin,
                         was_read(record.origin),
                         message.cause == ValidityMessage::kAlarm});
  }
}

/// A new bridge also reads those again that have taken effect, so the cursor says which have not.
bool Readings::admits_stray(const Key& key, Origin origin) {
  std::vector<uint64_t>& strays = checkpoint_.progress.strays;
  const uint64_t hash = hash_of_stray(key.second, key.first - sensors_.at(key.second).shift_ns);
  if (std::ranges::count(strays, hash) > 0) return true;
  if (was_read(origin) || strays.size() == kMaxStrays) return false;
  strays.push_back(hash);
  return true;
}

/// It is saved as late, and the newer value follows it at once.
void Readings::give_stray(const Key& key, const Change& change, const Turn& turn) {
  const auto& [time_ns, sensor] = key;
  const State& state = sensors_.at(sensor);
  std::erase(checkpoint_.progress.strays, hash_of_stray(sensor, time_ns - state.shift_ns));
  State former = state;
  former.last = {time_ns, change.value.value().number};
  const Origin origin = change.value.value().origin;
  Reading stray = former.reading(sensor, turn.pulse.info, time_ns);
  // It may be in this very pulse, but only a mark tells that it is out of order.
  const Turn past{turn.step, turn.pulse, turn.incidents, kNeverNs, turn.until_ns};
  mark(stray, origin, change, true, past);
  give(std::move(stray), origin, turn.pulse);
  give(state.restated(sensor, turn.pulse.info), {0, -1}, turn.pulse);
}

void Readings::give(Reading reading, Origin origin, NumberedPulse& pulse) {
  State& state = sensors_.at(reading.name);
  if (!state.shares_clock && clocks_.is_contradicted(pulse.info.time_ns)) {
    reading.placement = Placing::kUnplaced;
    reading.earliest = reading.latest = {};
  }
  state.is_refused = false;
  pulse.readings.push_back(std::move(reading));
  pulse.reading_origins.push_back(origin);
}

void Readings::note_applied(Origin origin, int64_t time_ns) {
  held_.skip(origin);
  applied_.push_back(origin);
  applied_before_ns_ = std::max(applied_before_ns_, time_ns + 1);
}

void Readings::sum_up_validity() {
  // A new bridge would take it for done with.
  const auto is_passed = [this](const auto& alarm) { return alarm.second < applied_before_ns_; };
  if (std::ranges::any_of(postponed_, is_passed)) return;
  const auto has_validity = [](const auto& entry) { return !entry.second.validity.empty(); };
  if (std::any_of(waiting_.begin(), waiting_.lower_bound({applied_before_ns_, ""}), has_validity)) {
    return;
  }
  checkpoint_.progress.validity_ns = applied_before_ns_;
  for (Place& place : checkpoint_.places) place.validity_end = place.next;
  for (const Origin origin : applied_) held_.unskip(origin);
  applied_.clear();
}

std::optional<double> Readings::State::value() const {
  const auto convert = conversion(kafka_unit, unit);
  if (faults != 0 || last.time_ns == 0 || !convert) return std::nullopt;
  const double converted = (*convert)(last.value);
  return std::isfinite(converted) ? std::optional(converted) : std::nullopt;
}

/// Halvard refuses a unit that the sensor no longer has. A value that Kafka gives with no unit is
/// in whichever it has.
Reading Readings::State::reading(const std::string& name, const PulseInfo& pulse,
                                 int64_t time_ns) const {
  const std::optional<double> known = value();
  Reading reading{pulse.pulse, name, known.value_or(0), time_ns - shift_ns, known.has_value()};
  if (!kafka_unit.empty()) reading.unit = unit;
  if (known) reading.age_ns = std::max<int64_t>(pulse.time_ns - last.time_ns, 0);
  return reading;
}

Reading Readings::State::restated(const std::string& name, const PulseInfo& pulse) const {
  return reading(name, pulse, value() ? last.time_ns : pulse.time_ns);
}

/// A unit that is dated after the last value does not say which unit that value was in.
void Readings::set_unit(State& state, const std::string& unit, int64_t time_ns) {
  const bool differs = conversion(unit, state.unit) != conversion(state.kafka_unit, state.unit);
  if (differs && time_ns > state.last.time_ns) state.faults |= kFormerUnitBit;
  state.kafka_unit = unit;
}

/// A sensor's first value may be far older than the statement of its unit that comes with it.
void Readings::foresee_unit(const std::string& sensor, State& state) const {
  for (const auto& [key, change] : waiting_) {
    for (const auto& [origin, message] : change.validity) {
      if (message.cause != ValidityMessage::kUnit || key.second != sensor) continue;
      state.kafka_unit = message.unit;
      return;
    }
  }
}

void Readings::apply(int64_t time_ns, const std::string& sensor, const Change& change,
                     const Turn& turn) {
  State& state = sensors_.at(sensor);
  std::optional<double> given = state.value();
  const bool is_new = change.value && time_ns > state.last.time_ns;
  const auto give_state = [&](Origin origin) {
    const bool had_value = std::exchange(given, state.value()).has_value();
    Reading reading = state.reading(sensor, turn.pulse.info, std::max(time_ns, state.last.time_ns));
    // A value that only comes back has happened at no pulse.
    if (given ? is_new : had_value) mark(reading, origin, change, had_value, turn);
    give(std::move(reading), origin, turn.pulse);
  };
  for (const auto& [origin, message] : change.validity) {
    note_applied(origin, time_ns);
    const auto postponed = postponed_.extract(origin);
    if (message.cause == ValidityMessage::kAlarm &&
        !heeds_alarm(sensor, {origin, postponed ? postponed.mapped() : time_ns}, message.valid,
                     turn)) {
      continue;
    }
    if (message.cause == ValidityMessage::kUnit) {
      if (state.last.time_ns != 0 && state.kafka_unit.empty() &&
          conversion(message.unit, state.unit) != Conversion()) {
        const auto cause = fmt::format(
            "Kafka has '{}' in {:?}, but its values so far had no unit and were taken to be in "
            "{:?}",
            sensor, message.unit, state.unit);
        turn.incidents.push_back({origin, "unit", cause, time_ns, 0, state.source});
      }
      set_unit(state, message.unit, time_ns);
      continue;
    }
    state.faults = message.valid ? state.faults & ~message.cause : state.faults | message.cause;
    if (message.cause != ValidityMessage::kConnection) continue;
    connections_[sensor].erase(origin);
    // A disconnection shows even if its end has no later time.
    if (given && !message.valid) give_state(origin);
  }
  if (!change.value || time_ns < state.last.time_ns) {
    if (state.value() != given) give_state(change.validity.rbegin()->first);
    if (change.value) give_stray({time_ns, sensor}, change, turn);
    return;
  }
  if (state.last.time_ns == 0 && state.kafka_unit.empty()) foresee_unit(sensor, state);
  if (time_ns > state.last.time_ns) state.faults &= ~kFormerUnitBit;
  state.faults &= ~kUnwatchedBit;
  state.last = {time_ns, change.value->number};
  if (state.faults == 0 || given) give_state(change.value->origin);
}

std::optional<Incident> Readings::find_doubt(int64_t time_ns, const std::string& sensor,
                                             const Value& value) const {
  const State& state = sensors_.at(sensor);
  const auto doubt = [&](const char* kind, const std::string& cause) {
    return Incident{value.origin, kind, cause, time_ns, 0, state.source};
  };
  if (!conversion(state.kafka_unit, state.unit)) {
    return doubt("unit", fmt::format("'{}' has no value: it is in {:?}, but Kafka has it in {:?}",
                                     sensor, state.unit, state.kafka_unit));
  }
  if ((state.faults & ValidityMessage::kConnection) != 0) {
    return doubt("conflict",
                 fmt::format("a reading of '{}' came while it was disconnected", sensor));
  }
  return std::nullopt;
}

void Readings::release(const Turn& turn) {
  NumberedPulse& pulse = turn.pulse;
  // A change makes up to four readings.
  while (first_ns() < turn.until_ns && pulse.readings.size() + 4 <= ingest::kMaxPulseReadings) {
    const auto entry = waiting_.extract(waiting_.begin());
    const auto& [time_ns, sensor] = entry.key();
    const Change& change = entry.mapped();
    apply(time_ns, sensor, change, turn);
    if (!change.value) continue;
    if (auto doubt = find_doubt(time_ns, sensor, *change.value)) turn.incidents.push_back(*doubt);
  }
  restate(pulse);
  int64_t& unwatched_ns = checkpoint_.progress.unwatched_until_ns;
  if (unwatched_ns == 0) return;
  interrupt();
  if (first_ns() > unwatched_ns) unwatched_ns = 0;
}

void Readings::note_unit(const std::string& sensor, const std::string& unit) {
  sensors_.at(sensor).unit = unit;
  displaced_.insert(sensor);
}

void Readings::note_suspended(SourceIndex source) {
  for (const auto& [name, state] : sensors_) {
    if (state.source == source && state.value()) displaced_.insert(name);
  }
}

void Readings::interrupt() {
  for (auto& [name, state] : sensors_) {
    if (state.value()) displaced_.insert(name);
    if (state.last.time_ns != 0) state.faults |= kUnwatchedBit;
  }
}

void Readings::interrupt_at(Origin origin) {
  interrupt();
  losses_.push_back(origin);
}

/// A sensor that Kafka has told nothing of has no value.
void Readings::restate(NumberedPulse& pulse) {
  for (const Reading& reading : pulse.readings) displaced_.erase(reading.name);
  if (pulse.readings.size() + displaced_.size() > ingest::kMaxPulseReadings) return;
  for (const std::string& sensor : std::exchange(displaced_, {})) {
    give(sensors_.at(sensor).restated(sensor, pulse.info), {0, -1}, pulse);
  }
}

std::optional<SourceIndex> Readings::drop(const HeldTime& message) {
  for (auto entry = waiting_.lower_bound({message.time_ns, ""});
       entry != waiting_.end() && entry->first.first == message.time_ns; ++entry) {
    auto& [value, validity, read_at] = entry->second;
    if (value && value->origin == message.origin) {
      value.reset();
    } else if (validity.erase(message.origin) == 0) {
      continue;
    }
    const SourceIndex source = source_of(entry->first.second);
    connections_[entry->first.second].erase(message.origin);
    postponed_.erase(message.origin);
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

void Readings::save_alarms() const {
  std::vector<std::pair<int64_t, uint64_t>> standing;
  for (const auto& [name, state] : sensors_) {
    if (state.invalid_ns != 0) standing.emplace_back(state.invalid_ns - state.shift_ns, state.hash);
  }
  std::ranges::sort(standing, std::greater());
  if (standing.size() > kMaxAlarmTimes) {
    standing.resize(kMaxAlarmTimes);
    standing.back().second = kOtherAlarms;
  }
  checkpoint_.progress.invalid_since.clear();
  for (const auto& [time_ns, key] : standing) checkpoint_.progress.invalid_since[key] = time_ns;
}

void Readings::save() const {
  save_alarms();
  // Kafka may have lost some that an earlier bridge left waiting.
  if (first_ns() >= checkpoint_.progress.closed_ns) checkpoint_.progress.strays.clear();
  Progress& progress = checkpoint_.progress;
  std::vector<PackedSensor> packed;
  std::vector<std::string>& units = progress.units = {std::string(), std::string("?")};
  progress.unit_of.clear();
  std::set<std::string_view> ahead;
  for (const auto& [key, change] : waiting_) {
    if (change.read_at) ahead.insert(key.second);
  }
  for (const auto& [name, state] : sensors_) {
    const uint64_t flags = state.faults | (state.is_refused ? kRefusedBit : 0) |
                           (displaced_.contains(name) ? kDisplacedBit : 0) |
                           (ahead.contains(name) || state.was_ahead ? kAheadBit : 0);
    if (state.last.time_ns == 0 && flags == 0 && state.kafka_unit.empty()) continue;
    const int64_t own_ns = state.last.time_ns == 0 ? 0 : state.last.time_ns - state.shift_ns;
    packed.push_back({state.hash | flags, own_ns, state.last.value});
    const std::string& unit = state.kafka_unit;
    size_t position = std::ranges::find(units, unit) - units.begin();
    if (position == units.size() && position < kMaxUnits && unit.size() <= kMaxUnitBytes) {
      units.push_back(unit);
    } else if (position == units.size()) {
      position = unit == state.unit ? 0 : 1;
    }
    progress.unit_of.push_back(static_cast<uint8_t>(position));
  }
  if (std::ranges::count(progress.unit_of, 0) == std::ssize(packed)) progress.unit_of.clear();
  progress.sensors = Bytes::copy_of(std::span(reinterpret_cast<const uint8_t*>(packed.data()),
                                              packed.size() * sizeof(PackedSensor)));
}

}  // namespace halvard::kafka
