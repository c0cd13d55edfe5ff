// Taking messages in. closing.cpp has the other half of the assembler.

#include "adapters/kafka/assembler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "adapters/kafka/unreadable.hpp"
#include "formats/batch.hpp"

namespace halvard::kafka {
namespace {

/// Roughly what a held part, reading or boundary costs apart from its events.
constexpr size_t kEntryBytes = 256;

/// Whether what it tells holds until another message says otherwise.
bool is_state(const Decoded& decoded) {
  return std::holds_alternative<VetoMaskMessage>(decoded) ||
         std::holds_alternative<ReadingMessage>(decoded) ||
         std::holds_alternative<ValidityMessage>(decoded);
}

}  // namespace

Assembler::Assembler(const Instrument& instrument, const Config& config, Checkpoint checkpoint)
    : instrument_(instrument),
      config_(config),
      period_ns_(std::llround(1e9 / instrument.pulse_hz)),
      compares_topics_(
          std::ranges::count_if(config.topics,
                                [](const auto& topic) { return topic.second.detectors; }) > 1),
      state_(std::move(checkpoint)),
      held_(state_.places),
      times_(progress_, period_ns_),
      readings_(instrument, config, state_, held_, times_, clocks_),
      runs_(instrument, config, state_, held_),
      splitter_(instrument, config) {}

std::optional<int64_t> Assembler::restore(const Record& record) {
  const Place& place = state_.places[record.origin.partition];
  if (record.origin.offset == place.last_passed) return {};
  if (record.origin.offset < place.first() &&
      !std::holds_alternative<EventMessage>(decoder_.decode(record.value))) {
    return std::nullopt;
  }
  // Of those that are skipped, `Readings` wants to know which are alarms.
  if (held_.is_skipped(record.origin) &&
      !std::holds_alternative<ValidityMessage>(decoder_.decode(record.value))) {
    return std::nullopt;
  }
  restoring_ = true;
  const auto time_ns = dispatch(record);
  restoring_ = false;
  return time_ns;
}

std::optional<int64_t> Assembler::take(const Record& record) {
  Place& place = state_.places[record.origin.partition];
  place.last = {record.origin.offset, record.digest()};
  place.written_ns = std::max(place.written_ns, record.written_ns);
  if (record.origin.offset == place.last_passed) {
    place.lost_until_ns = end_of_loss(record).value_or(place.lost_until_ns);
    return std::nullopt;
  }
  if (record.origin.offset < std::exchange(place.left_end, 0)) {
    place.lost_until_ns = std::max(place.lost_until_ns, end_of_loss(record).value_or(0));
  }
  const auto time_ns = dispatch(record);
  if (!time_ns) return std::nullopt;
  // The first message after a loss says where that ends, unless it is stale.
  const int64_t margin_ns = place.lost_margin_ns;
  if (margin_ns == 0 || *time_ns + margin_ns >= place.lost_from_ns) {
    place.lost_until_ns = std::min(place.lost_until_ns, *time_ns + margin_ns);
  }
  place.pulse_ns = *time_ns;
  note_readable(place, *time_ns, config_.disorder);
  return time_ns;
}

void Assembler::take_loss(Origin origin, const std::string& cause) {
  Place& place = state_.places[origin.partition];
  if (origin.offset < place.first() || held_.is_skipped(origin)) return;
  held_.skip(origin);
  const auto told = fmt::format("messages of '{}' are lost: {}", place.partition.topic, cause);
  report(Incident{origin, "lost", told, 0, 0, source_of(origin)});
  const TopicUse& use = use_of(origin);
  if (use.readings) readings_.interrupt_at(origin);
  if (!use.detectors && !use.monitors) return;
  if (origin.offset < place.next) {
    note_lost_since_read(place, progress_.closed_ns, config_.disorder);
  } else {
    note_lost(place, config_.disorder);
  }
}

/// No clock of the bridge's has a part in it. A message is not written before its pulse.
std::optional<int64_t> Assembler::end_of_loss(const Record& record) {
  int64_t time_ns = 0;
  const Decoded decoded = decoder_.decode(record.value);
  if (const auto* events = std::get_if<EventMessage>(&decoded)) {
    for (const EventMessage::Part& part : events->parts) time_ns = std::max(time_ns, part.time_ns);
  } else if (const auto* header = std::get_if<PulseMessage>(&decoded)) {
    time_ns = header->time_ns;
  }
  if (!is_date(time_ns) || time_ns - kMaxClockLeadNs > record.written_ns)
    time_ns = record.written_ns;
  if (!is_date(time_ns)) return std::nullopt;
  const Place& place = state_.places[record.origin.partition];
  return std::min(time_ns + place.lost_margin_ns,
                  std::max(time_ns, record.written_ns) + period_ns_);
}

/// Topics are shared, by kinds of messages and by instruments' sensors.
bool Assembler::is_wanted(const Decoded& decoded, const TopicUse& use) const {
  const auto is_sensor = [&](const std::string& source) {
    return use.readings && readings_.has(config_.name_of(source));
  };
  const bool has_events = use.detectors || use.monitors;
  if (std::holds_alternative<EventMessage>(decoded)) return has_events;
  if (std::holds_alternative<PulseMessage>(decoded)) return use.timing;
  if (std::holds_alternative<RunMessage>(decoded)) return use.runs;
  if (std::holds_alternative<VetoMaskMessage>(decoded)) return use.runs || use.timing;
  if (const auto* one = std::get_if<ReadingMessage>(&decoded)) return is_sensor(one->source);
  if (const auto* one = std::get_if<ValidityMessage>(&decoded)) return is_sensor(one->source);
  if (const auto* one = std::get_if<BinnedMessage>(&decoded)) {
    return has_events || is_sensor(one->source);
  }
  if (const auto* one = std::get_if<UnreadMessage>(&decoded)) {
    return one->source.empty() || is_sensor(one->source) ||
           (!one->of_sensor && (use.has_pulses() || use.runs));
  }
  return std::holds_alternative<Malformed>(decoded);
}

std::optional<int64_t> Assembler::dispatch(const Record& record) {
  const TopicUse& use = use_of(record.origin);
  const Decoded decoded = decoder_.decode(record.value);
  if (!is_wanted(decoded, use)) return std::nullopt;
  const Place& place = state_.places[record.origin.partition];
  const bool is_of_pulse = std::holds_alternative<EventMessage>(decoded) ||
                           std::holds_alternative<PulseMessage>(decoded);
  if (!is_of_pulse && record.origin.offset < place.replaced_end &&
      record.written_ns <= place.replaced_ns) {
    return std::nullopt;
  }
  const bool is_past = record.origin.offset < place.looked_back_end;
  if (is_past && use.runs && !is_state(decoded)) return std::nullopt;
  if (const std::string& schema = decoder_.outgrown_schema(); !schema.empty()) {
    const auto cause =
        fmt::format("{} messages have a field that is not known, and is ignored", schema);
    report(Incident{record.origin, "unknown_field", cause, 0, 0, source_of(record.origin)});
  }
  if (const auto* one = std::get_if<EventMessage>(&decoded)) return take_events(record, *one);
  if (const auto* one = std::get_if<PulseMessage>(&decoded)) return take_header(record, *one);
  if (const auto* one = std::get_if<ReadingMessage>(&decoded)) return take_reading(record, *one);
  if (const auto* validity = std::get_if<ValidityMessage>(&decoded)) {
    readings_.take(record, config_.name_of(validity->source), *validity);
  } else if (const auto* run = std::get_if<RunMessage>(&decoded)) {
    report(runs_.take(record, *run, restoring_));
  } else if (const auto* mask = std::get_if<VetoMaskMessage>(&decoded);
             mask != nullptr && use.runs) {
    runs_.take(record, *mask, is_past);
  } else if (mask != nullptr) {
    report(Incident{record.origin, "unknown_schema",
                    "a veto mask (vc00) is not applied, as its topic is not listed under runs", 0,
                    0, kTimingSource});
  } else if (const auto* binned = std::get_if<BinnedMessage>(&decoded)) {
    const auto cause =
        fmt::format("'{}' sends histograms (da00), which are not read", binned->source);
    report(Incident{record.origin, "binned", cause, binned->time_ns, 0,
                    source_named(record.origin, binned->source)});
  } else if (const auto* unread = std::get_if<UnreadMessage>(&decoded)) {
    report_unread(record, *unread);
  } else if (const auto* malformed = std::get_if<Malformed>(&decoded)) {
    const auto cause = "a message is malformed: " + malformed->cause;
    report(Incident{record.origin, "malformed", cause, 0, 0, source_of(record.origin)});
  }
  if (!restoring_ && (use.detectors || use.monitors) && may_have_events(record.value))
    note_unreadable(state_.places[record.origin.partition], record.written_ns, config_.disorder);
  return std::nullopt;
}

void Assembler::report_unread(const Record& record, const UnreadMessage& message) {
  const auto cause = fmt::format(
      "a message {} is left out{}",
      message.schema.empty() ? "with no schema" : "in the unsupported schema " + message.schema,
      message.source.empty() ? "" : fmt::format("; it is from '{}'", message.source));
  report(Incident{record.origin, "unknown_schema", cause, 0, 0,
                  source_named(record.origin, message.source)});
}

std::optional<int64_t> Assembler::take_events(const Record& record, const EventMessage& message) {
  const TopicUse& use = use_of(record.origin);
  const auto monitor =
      use.monitors ? find_monitor(instrument_, config_.name_of(message.source)) : std::nullopt;
  uint64_t events = 0;
  bool has_pixels = !instrument_.banks.empty();
  for (const EventMessage::Part& part : message.parts) {
    events += part.tofs_ns.size();
    has_pixels = has_pixels && part.pixels.size() == part.tofs_ns.size();
  }
  if (!monitor && !(use.detectors && has_pixels)) {
    const auto cause = fmt::format("'{}' is not a monitor{}", message.source,
                                   use.detectors ? ", and its events have no pixel" : "");
    const int64_t time_ns = message.parts.empty() ? 0 : message.parts.front().time_ns;
    report(Incident{record.origin, "unknown_source", cause, time_ns, events, kTimingSource});
    return std::nullopt;
  }
  const SourceIndex source = monitor ? *monitor : source_of(record.origin);
  std::vector<size_t> indices;
  bool has_undated = false;
  for (size_t index = 0; index < message.parts.size(); ++index) {
    const EventMessage::Part& part = message.parts[index];
    if (part.tofs_ns.empty() && !is_date(part.time_ns)) continue;
    if (dated(record, part.time_ns, part.tofs_ns.size(), source)) {
      indices.push_back(index);
    } else {
      has_undated = true;
    }
  }
  const ProducerKey key{topic_of(record.origin), message.source};
  const Place& place = state_.places[record.origin.partition];
  if (indices.empty()) {
    const bool may_be_reread =
        record.origin.offset < place.replaced_end && place.pulse_ns < place.replaced_pulse_ns;
    auto* producer = has_undated || restoring_ || may_be_reread
                         ? nullptr
                         : roster_.find(key, record.origin.partition, true);
    if (producer != nullptr) producer->second.tally.add_blank(message.id);
    roster_.compare({producer, message.id}, record.origin.partition, record.value);
    return std::nullopt;
  }
  std::ranges::stable_sort(indices, {}, [&](size_t index) { return message.parts[index].time_ns; });
  const bool is_recalled = restoring_ && progress_.takes_over;
  Stamp stamp{.producer = roster_.find(key, record.origin.partition, !restoring_ || is_recalled),
              .id = message.id,
              .first_ns = message.parts[indices.front()].time_ns};
  roster_.compare(stamp, record.origin.partition, record.value);
  const bool is_put_off = restoring_ && roster_.is_put_off(stamp);
  for (const size_t index : indices) {
    stamp.time_ns = message.parts[index].time_ns;
    stamp.is_first = index == indices.front();
    note_part(stamp, record.origin);
    const bool is_saved = restoring_ && stamp.time_ns < progress_.closed_ns && !is_put_off;
    if ((is_saved && !is_recalled) || (!is_saved && record.origin.offset < place.first())) continue;
    Part part{.written_ns = record.written_ns,
              .stamp = stamp,
              .has_siblings = indices.size() > 1,
              .may_be_reread = record.origin.offset < place.replaced_end &&
                               stamp.time_ns < place.replaced_pulse_ns,
              .is_recalled = is_saved};
    split_part(record, message, index, monitor, part);
    if (is_saved) part.pieces.clear();
    for (const Piece& piece : part.pieces) event_bytes_ += piece.blocks.size();
    parts_[{stamp.time_ns, stamp.id, record.origin, index}] = std::move(part);
  }
  const bool is_mixed = has_undated || stamp.time_ns - stamp.first_ns > kMaxEmptyNs;
  if (is_mixed && !restoring_) roster_.spoil(stamp);
  return stamp.time_ns;
}

void Assembler::note_part(const Stamp& stamp, Origin origin) {
  if (!restoring_ || progress_.takes_over) roster_.note(stamp, origin.partition);
  if (!restoring_ && stamp.time_ns < progress_.closed_ns)
    added_periods_.insert(stamp.time_ns / period_ns_);
}

/// Those pulses stay open until the producers have been reviewed, and only so many can.
bool Assembler::is_step_full() const {
  return added_periods_.size() >= kMaxOpenPulses / 8;
}

/// It also learns which sources the producer feeds.
void Assembler::split_part(const Record& record, const EventMessage& message, size_t index,
                           std::optional<SourceIndex> monitor, Part& part) {
  const auto& [time_ns, pixels, tofs_ns] = message.parts[index];
  if (monitor) {
    pack_pieces(*monitor, {}, tofs_ns, part.pieces);
    return roster_.learn(part.stamp, *monitor);
  }
  const size_t foreign =
      splitter_.split(topic_of(record.origin), message.source, pixels, tofs_ns, part.pieces);
  for (const Piece& piece : part.pieces) {
    // The first detector also gets the ids that no bank has.
    if (splitter_.has_pixel_of(piece.source)) roster_.learn(part.stamp, piece.source);
  }
  if (compares_topics_) part.sample = splitter_.sample();
  if (foreign == 0) return;
  const auto cause = fmt::format(
      "'{}' sends other banks' pixel ids, which are left out: give it an entry in [pixel_offsets]",
      message.source);
  report(Incident{record.origin, "pixel_ids", cause, time_ns, foreign,
                  source_named(record.origin, message.source)});
}

std::optional<int64_t> Assembler::take_header(const Record& record, const PulseMessage& message) {
  const int64_t time_ns = message.time_ns;
  if (!dated(record, time_ns, 0, kTimingSource)) return std::nullopt;
  if (restoring_ && time_ns < progress_.closed_ns) return time_ns;
  const Place& place = state_.places[record.origin.partition];
  const ProducerKey key{topic_of(record.origin), message.source, true};
  const Stamp stamp{roster_.find(key, record.origin.partition, !restoring_ || progress_.takes_over),
                    message.id, time_ns, time_ns};
  roster_.compare(stamp, record.origin.partition, record.value);
  if (!message.is_only_veto()) roster_.learn(stamp, kTimingSource);
  parts_[{time_ns, message.id, record.origin, 0}] = {
      .written_ns = record.written_ns,
      .header = message,
      .stamp = stamp,
      .may_be_reread =
          record.origin.offset < place.replaced_end && time_ns < place.replaced_pulse_ns};
  note_part(stamp, record.origin);
  return time_ns;
}

std::optional<int64_t> Assembler::take_reading(const Record& record,
                                               const ReadingMessage& message) {
  const std::string& sensor = config_.name_of(message.source);
  if (!readings_.has(sensor)) return std::nullopt;
  const SourceIndex source = readings_.source_of(sensor);
  if (!dated(record, message.time_ns, 0, source)) return std::nullopt;
  report(readings_.take(record, sensor, message));
  if (!message.value) {
    const auto cause = fmt::format("a reading of '{}' is not one number", sensor);
    report(Incident{record.origin, "malformed", cause, message.time_ns, 0, source});
  }
  // On a topic with pulses, only those say how far it has come.
  return use_of(record.origin).has_pulses() ? std::nullopt : std::optional(message.time_ns);
}

bool Assembler::dated(const Record& record, int64_t time_ns, uint64_t events, SourceIndex source) {
  if (is_date(time_ns)) return true;
  report(Incident{record.origin, "bad_time", "a message's time is not in nanoseconds since 1970",
                  time_ns, events, source});
  return false;
}

void Assembler::report(std::optional<Incident> incident) {
  if (incident && !restoring_) yield_.incidents.push_back(std::move(*incident));
}

const TopicUse& Assembler::use_of(Origin origin) const {
  return config_.topics.at(topic_of(origin));
}

SourceIndex Assembler::source_of(Origin origin) const {
  return first_source_of(instrument_, use_of(origin));
}

SourceIndex Assembler::source_named(Origin origin, const std::string& source) const {
  const TopicUse& use = use_of(origin);
  const std::string& name = config_.name_of(source);
  const auto is_named = [&](uint32_t bank) { return instrument_.banks[bank].name == name; };
  for (SourceIndex index = 0; index < instrument_.sources.size(); ++index) {
    const SourceSpec& spec = instrument_.sources[index];
    if (spec.has_events() && use.feeds(spec.kind) &&
        (spec.name == name || std::ranges::any_of(spec.banks, is_named))) {
      return index;
    }
  }
  return use.readings && readings_.has(name) ? readings_.source_of(name) : source_of(origin);
}

const std::string& Assembler::topic_of(Origin origin) const {
  return state_.places[origin.partition].partition.topic;
}

size_t Assembler::held_bytes() const {
  return event_bytes_ +
         ((parts_.size() + put_off_.size() + runs_.size() + readings_.size()) * kEntryBytes);
}

std::vector<HeldTime> Assembler::data_times() const {
  std::vector<HeldTime> times;
  for (const auto& [key, part] : parts_) {
    times.push_back({std::get<Origin>(key), std::get<0>(key), part.written_ns});
  }
  readings_.list(times);
  return times;
}

std::vector<HeldTime> Assembler::held_times() const {
  std::vector<HeldTime> times = data_times();
  runs_.list(times);
  for (const auto& [key, part] : put_off_)
    times.push_back({std::get<Origin>(key), std::get<0>(key)});
  return times;
}

int64_t Assembler::held_until(size_t partition, int64_t limit_ns) const {
  int64_t until_ns = 0;
  for (const HeldTime& held : held_times()) {
    if (held.origin.partition != partition || held.time_ns > limit_ns) continue;
    until_ns = std::max(until_ns, held.time_ns);
  }
  return until_ns;
}

Checkpoint Assembler::checkpoint() {
  readings_.sum_up_validity();
  held_.update(held_times(), state_.places);
  readings_.save();
  return state_;
}

Review Assembler::review(const Reckoning& reckoning) {
  std::vector<Stamp> held;
  held.reserve(put_off_.size() + parts_.size());
  for (const auto* parts : {&put_off_, &parts_}) {
    for (const auto& [key, part] : *parts) held.push_back(part.stamp);
  }
  return roster_.review(reckoning, held);
}

}  // namespace halvard::kafka
