// Taking messages in. closing.cpp has the other half of the assembler.

#include "kafka/assembler.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace halvard::kafka {
namespace {

/// The start of 1980. A time in seconds, milliseconds or microseconds falls before it.
constexpr int64_t kEarliestNs = 315'532'800'000'000'000;
constexpr Duration kMaxClockLead = 10s;
/// Roughly what a held part, reading or boundary costs apart from its events.
constexpr size_t kEntryBytes = 256;
/// Of a run's name or job. It bounds the cursor.
constexpr size_t kMaxRunText = 256;

/// Cuts between two UTF-8 characters.
std::string shortened(const std::string& text) {
  size_t length = std::min(text.size(), kMaxRunText);
  while (length > 0 && (static_cast<uint8_t>(text[length]) & 0xc0U) == 0x80U) --length;
  return text.substr(0, length);
}

}  // namespace

Assembler::Assembler(const Instrument& instrument, const Config& config, Checkpoint checkpoint)
    : instrument_(instrument),
      config_(config),
      period_ns_(std::llround(1e9 / instrument.pulse_hz)),
      places_(std::move(checkpoint.places)),
      progress_(std::move(checkpoint.progress)),
      splitter_(instrument) {}

std::optional<int64_t> Assembler::restore(const Record& record) {
  restoring_ = true;
  const auto time = take(record, 0);
  restoring_ = false;
  return time;
}

std::optional<int64_t> Assembler::take(const Record& record, int64_t now_ns) {
  now_ns_ = now_ns;
  const TopicUse& use = use_of(record);
  const Decoded decoded = decoder_.decode(record.value);
  if (const auto* events = std::get_if<EventMessage>(&decoded)) {
    if (use.detectors || use.monitors) return take_events(record, *events);
  } else if (const auto* header = std::get_if<PulseMessage>(&decoded)) {
    if (use.timing) return take_header(record, *header);
  } else if (const auto* reading = std::get_if<ReadingMessage>(&decoded)) {
    if (use.readings) return take_reading(record, *reading);
  } else if (const auto* run = std::get_if<RunMessage>(&decoded)) {
    if (use.runs) take_run(record, *run);
  } else if (const auto* malformed = std::get_if<Malformed>(&decoded)) {
    report({record.origin, "malformed", malformed->cause});
  }
  return std::nullopt;
}

std::optional<int64_t> Assembler::take_events(const Record& record, const EventMessage& message) {
  const TopicUse& use = use_of(record);
  const auto monitor =
      use.monitors ? find_monitor(instrument_, name_of(message.source)) : std::nullopt;
  uint64_t events = 0;
  bool has_pixels = !instrument_.banks.empty();
  for (const EventMessage::Part& part : message.parts) {
    events += part.tofs_ns.size();
    has_pixels = has_pixels && part.pixels.size() == part.tofs_ns.size();
  }
  if (!monitor && !(use.detectors && has_pixels)) {
    const auto cause = fmt::format("'{}' is not a monitor{}", shortened(message.source),
                                   use.detectors ? ", and its events have no pixel" : "");
    report({record.origin, "unknown_source", cause, 0, events});
    return std::nullopt;
  }
  std::optional<int64_t> latest;
  for (const EventMessage::Part& part : message.parts) {
    if (!plausible(record, part.time_ns, events)) return std::nullopt;
    latest = std::max(latest.value_or(0), part.time_ns);
  }
  for (size_t index = 0; index < message.parts.size(); ++index) {
    const auto& [time_ns, pixels, tofs_ns] = message.parts[index];
    if (time_ns < progress_.closed_ns) {
      if (tofs_ns.empty()) continue;
      report({record.origin, "late", "its pulse was already closed", time_ns, tofs_ns.size()});
      continue;
    }
    std::vector<Piece>& pieces = parts_[{time_ns, record.origin, index}].pieces;
    if (monitor) {
      pack_pieces(*monitor, {}, tofs_ns, pieces);
    } else {
      splitter_.split(pixels, tofs_ns, pieces);
    }
    for (const Piece& piece : pieces) event_bytes_ += piece.blocks.size();
  }
  return latest;
}

std::optional<int64_t> Assembler::take_header(const Record& record, const PulseMessage& message) {
  if (!plausible(record, message.time_ns, 0)) return std::nullopt;
  if (message.time_ns < progress_.closed_ns) {
    report({record.origin, "late", "its pulse was closed without this charge and these vetoes",
            message.time_ns});
  } else {
    parts_[{message.time_ns, record.origin, 0}].header = message;
  }
  return message.time_ns;
}

std::optional<int64_t> Assembler::take_reading(const Record& record,
                                               const ReadingMessage& message) {
  const std::string& sensor = name_of(message.source);
  const int64_t time_ns = message.time_ns;
  if (!find_sensor(instrument_, sensor) || !plausible(record, time_ns, 0)) return std::nullopt;
  if (!std::isfinite(message.value)) {
    report({record.origin, "malformed", "its value is not one finite number", time_ns});
    return time_ns;
  }
  const auto conflict = [&](Origin origin) {
    report({origin, "conflict", fmt::format("'{}' has another value then", sensor), time_ns});
  };
  if (const auto last = progress_.readings.find(sensor); last != progress_.readings.end()) {
    if (time_ns < last->second.time_ns) {
      report({record.origin, "late", fmt::format("'{}' has a newer reading", sensor), time_ns});
    } else if (time_ns == last->second.time_ns && message.value != last->second.value) {
      conflict(record.origin);
    }
    if (time_ns <= last->second.time_ns) return time_ns;
  }
  HeldReading reading{record.origin, message.value};
  HeldReading& held = readings_[sensor].try_emplace(time_ns, reading).first->second;
  // The lower origin wins, whichever was read first.
  if (reading.origin < held.origin) std::swap(reading, held);
  if (reading.value != held.value) conflict(reading.origin);
  return time_ns;
}

void Assembler::take_run(const Record& record, const RunMessage& message) {
  const RunIdentity run{shortened(message.name), shortened(message.job)};
  const int64_t stated = message.starts ? message.start_ns : message.stop_ns;
  const int64_t time_ns = stated == 0 ? record.written_ns : stated;
  if (time_ns < kEarliestNs || time_ns == std::numeric_limits<int64_t>::max()) {
    report({record.origin, "bad_time", "it is not in milliseconds since 1970", time_ns});
    return;
  }
  const auto hold = [&](int64_t at_ns, size_t index, Boundary boundary) {
    if (restoring_ && at_ns <= progress_.closed_ns) return;
    boundaries_[{at_ns, record.origin, index}] = std::move(boundary);
  };
  hold(time_ns, 0, {message.starts, false, run});
  if (message.starts && message.stop_ns >= time_ns) hold(message.stop_ns, 1, {false, true, run});
}

bool Assembler::plausible(const Record& record, int64_t time_ns, uint64_t events) {
  if (restoring_) return true;
  if (time_ns < kEarliestNs) {
    report({record.origin, "bad_time", "it is not in nanoseconds since 1970", time_ns, events});
    return false;
  }
  if (time_ns > now_ns_ + kMaxClockLead.count()) {
    const auto lead = to_seconds(Duration(time_ns - now_ns_));
    report({record.origin, "bad_time", fmt::format("it is {:.0f} s ahead of this clock", lead),
            time_ns, events});
    return false;
  }
  return true;
}

void Assembler::report(Incident incident) {
  if (!restoring_) yield_.incidents.push_back(std::move(incident));
}

const TopicUse& Assembler::use_of(const Record& record) const {
  return config_.topics.at(places_[record.origin.partition].partition.topic);
}

const std::string& Assembler::name_of(const std::string& source) const {
  const auto renamed = config_.names.find(source);
  return renamed == config_.names.end() ? source : renamed->second;
}

size_t Assembler::held_bytes() const {
  size_t entries = parts_.size() + boundaries_.size();
  for (const auto& [sensor, held] : readings_) entries += held.size();
  return event_bytes_ + (entries * kEntryBytes);
}

Checkpoint Assembler::checkpoint() const {
  std::vector<std::vector<int64_t>> offsets(places_.size());
  const auto note = [&](Origin origin) { offsets[origin.partition].push_back(origin.offset); };
  for (const auto& [key, part] : parts_) note(std::get<Origin>(key));
  for (const auto& [key, boundary] : boundaries_) note(std::get<Origin>(key));
  for (const auto& [sensor, held] : readings_) {
    for (const auto& [time_ns, reading] : held) note(reading.origin);
  }
  Checkpoint checkpoint{places_, progress_};
  for (size_t partition = 0; partition < places_.size(); ++partition) {
    std::ranges::sort(offsets[partition]);
    checkpoint.places[partition].set_held(offsets[partition]);
  }
  return checkpoint;
}

}  // namespace halvard::kafka
