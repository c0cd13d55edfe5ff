#include "adapters/kafka/resume.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/error.hpp"

namespace halvard::kafka {
namespace {

/// A sensor may last have changed long ago, so a new bridge reads this many earlier messages.
constexpr int64_t kReadingsLookBack = 10'000;

uint64_t fingerprint(const Instrument& instrument, const Config& config) {
  const Bytes settings = encode(std::pair(std::pair(config.topics, config.names),
                                          std::pair(instrument.pulse_hz, config.disorder.count())));
  const uint64_t plain = checksum(settings.span()) ^ phasing_of(instrument, config) ^
                         static_cast<uint64_t>(instrument.pulse_clock_lead.count()) ^
                         checksum(encode(config.give_up.count()).span());
  return config.pixel_offsets.empty() ? plain
                                      : checksum(encode(config.pixel_offsets).span(), plain);
}

int64_t present_offset(const Config& config, const Extent& extent) {
  const TopicUse& use = config.topics.at(extent.partition.topic);
  if (use.has_pulses()) return extent.end;
  // The veto mask in force may be of any age, and compaction keeps few messages at any offsets.
  if (use.runs || extent.compacted) return extent.beginning;
  return std::max(extent.beginning, extent.end - kReadingsLookBack);
}

/// Gives the cursor the places of `extents`, in their order. Returns what new ones pass over.
std::vector<Loss> match_places(const Config& config, const std::vector<Extent>& extents,
                               int64_t now_ns, Cursor& cursor) {
  const std::vector<Place> saved = std::exchange(cursor.checkpoint.places, {});
  std::set<std::string> topics;
  for (const Place& place : saved) topics.insert(place.partition.topic);
  std::vector<int64_t> ends;
  std::vector<Loss> losses;
  for (const Extent& extent : extents) {
    const auto old = std::ranges::find(saved, extent.partition, &Place::partition);
    const bool known = old != saved.end();
    const bool whole = config.from_beginning || topics.contains(extent.partition.topic);
    const int64_t first = whole ? extent.beginning : present_offset(config, extent);
    // One that is read whole and is empty does not say when it last had a message.
    if (!known && first > 0 && !(whole && first == extent.end)) {
      losses.push_back({ends.size(), Loss::kPassedOver, first, now_ns});
    }
    Place& place =
        cursor.checkpoint.places.emplace_back(known ? *old : Place{extent.partition, first});
    if (place.topic_id.empty()) place.topic_id = extent.topic_id;
    if (!known && !whole) place.looked_back_end = extent.end;
    if (!known && first > extent.beginning && config.topics.at(extent.partition.topic).has_pulses())
      place.last_passed = --place.next;
    ends.push_back(known && cursor.step ? cursor.step->ends.at(old - saved.begin()) : place.next);
  }
  if (cursor.step) cursor.step->ends = std::move(ends);
  return losses;
}

/// Where the bridge had read up to.
int64_t read_end(const Cursor& cursor, size_t index) {
  return cursor.step ? cursor.step->ends[index] : cursor.checkpoint.places[index].next;
}

std::optional<std::string> find_loss(const Extent& extent, const Cursor& cursor, size_t index) {
  const auto& [name, number] = extent.partition;
  const int64_t first = cursor.checkpoint.places[index].first();
  if (extent.replaces(read_end(cursor, index))) {
    return fmt::format("partition {} of '{}' was recreated or cut short after it was read", number,
                       name);
  }
  if (first >= extent.beginning) return std::nullopt;
  return fmt::format(
      "partition {} of '{}' now runs from offset {} to {}, but the bridge is between {} and {}",
      number, name, extent.beginning, extent.end, first, read_end(cursor, index));
}

/// Earlier formats knew no producers. Those of the open pulses are learnt from their messages.
void take_over(const Instrument& instrument, Cursor& cursor) {
  auto& [places, progress] = cursor.checkpoint;
  const uint32_t format = std::exchange(cursor.format, kCursorFormat);
  if (format == 1) {
    progress.close_all();
    if (progress.last_pulse_ns != 0)
      progress.anchors = {{progress.next_pulse - 1, progress.last_pulse_ns}};
    progress.readings_displaced = true;
  }
  progress.takes_over = true;
  const Pulse open =
      std::min({progress.open.detectors, progress.open.monitors, progress.next_pulse});
  const double open_s =
      format < 5 ? 0 : static_cast<double>(progress.next_pulse - open) / instrument.pulse_hz;
  progress.forgotten_ns =
      std::max<int64_t>(progress.forgotten_ns, progress.closed_ns - std::llround(open_s * 1e9) - 1);
  for (Place& place : places) {
    if (place.replaced_ns != 0) {
      place.replaced_end = kNoOffset;
      place.replaced_pulse_ns = progress.closed_ns;
    }
  }
}

/// The beginning of a cursor of any format.
struct Opening {
  uint32_t format = 0;
  Unused unused;
  std::optional<Unused> step;
  MSGPACK_DEFINE(format, unused, unused, step)
};

/// No event is lost with the messages that were only to be recalled.
void limit_recall(const Extent& extent, Cursor& cursor, size_t index) {
  auto& [places, progress] = cursor.checkpoint;
  const int64_t first = extent.replaces(read_end(cursor, index)) ? kNoOffset : extent.beginning;
  if (places[index].recall_from >= first) return;
  places[index].recall_from = first;
  progress.forgotten_ns = progress.closed_ns;
}

}  // namespace

Cursor read_cursor(const Instrument& instrument, const Bytes& saved) {
  if (saved.empty()) return {};
  const Opening opening = decode<Opening>(saved).value_or(Opening{});
  const bool is_former = opening.format != 0 && opening.format < kCursorFormat;
  if (is_former && opening.step) {
    throw Error(
        "the last bridge of {} was of an earlier release, and did not stop cleanly: start that one "
        "again unless it still runs, stop it with SIGINT, and then start this one. Nothing is lost "
        "meanwhile",
        instrument.name);
  }
  auto cursor = is_former || opening.format == kCursorFormat ? decode<Cursor>(saved) : std::nullopt;
  if (!cursor) {
    throw Error("the cursor of {}'s timing source was saved by another program, or a later bridge",
                instrument.name);
  }
  if (is_former) take_over(instrument, *cursor);
  return *cursor;
}

Resumed resume(const Instrument& instrument, const Config& config,
               const std::vector<Extent>& extents, const Resumption& from) {
  Resumed resumed{from.saved};
  auto& [cursor, losses, other_settings] = resumed;
  const uint64_t present = fingerprint(instrument, config);
  other_settings = cursor.step && cursor.fingerprint != present;
  cursor.fingerprint = present;
  losses = match_places(config, extents, from.now_ns, cursor);
  for (size_t index = 0; index < extents.size(); ++index) {
    limit_recall(extents[index], cursor, index);
    const auto loss = find_loss(extents[index], cursor, index);
    if (!loss) continue;
    if (!from.skip_lost) throw Error("{}. To go on without what is lost, use --skip-lost", *loss);
    spdlog::warn("Going on without lost messages: {}.", *loss);
    Loss::Cause cause = Loss::kDeleted;
    if (extents[index].replaces(read_end(cursor, index))) {
      cause = from.was_reading ? Loss::kReplacedWhileRead : Loss::kReplaced;
    }
    losses.push_back({index, cause, extents[index].beginning, from.now_ns, extents[index].end,
                      extents[index].topic_id});
  }
  if (cursor.step) return resumed;
  for (const Loss& loss : losses) note_loss(instrument, config, loss, cursor.checkpoint);
  losses.clear();
  Progress& progress = cursor.checkpoint.progress;
  if (from.readings_displaced) progress.readings_displaced = true;
  // A restart of timing hides what other programs sent before it, and their later IDs may be lower.
  if ((from.first_free > Pulse{1} || from.era > 0) && from.first_free != progress.next_pulse) {
    progress.readings_displaced = true;
  }
  if (progress.next_pulse < from.first_free) {
    progress.next_pulse = from.first_free;
    progress.close_all();
  }
  return resumed;
}

void refuse_other_settings() {
  throw Error(
      "the last bridge did not stop cleanly, and had other settings: start it as it was, "
      "stop it with SIGINT, and then change them. To go on without what it had not saved, use "
      "--skip-lost");
}

void note_loss(const Instrument& instrument, const Config& config, const Loss& loss,
               Checkpoint& checkpoint) {
  Place& place = checkpoint.places[loss.place];
  const auto period_ns = static_cast<int64_t>(1e9 / instrument.pulse_hz);
  // A loss that an earlier bridge noted may not be over yet.
  const bool was_lost = place.surely_lost && place.lost_until_ns > checkpoint.progress.closed_ns;
  place.surely_lost = was_lost || loss.cause != Loss::kReplacedWhileRead;
  place.lost_margin_ns = place.surely_lost ? config.disorder.count() + period_ns : 0;
  place.lost_from_ns = std::max<int64_t>(std::min(place.pulse_ns, place.written_ns), 1);
  place.lost_until_ns = loss.now_ns + (place.surely_lost ? period_ns : 0);
  if (loss.cause == Loss::kPassedOver) return;
  place.newly_lost = true;
  place.left_end = place.surely_lost ? loss.end : 0;
  place.last = {};
  const int64_t first = std::max(place.first(), loss.beginning);
  const std::set<int64_t> skipped = place.skipped();
  if (loss.replaced()) {
    place.replaced_ns = place.written_ns;
    place.replaced_end = std::max(place.replaced_end, place.next);
    place.replaced_pulse_ns = checkpoint.progress.closed_ns;
    place.topic_id = loss.topic_id;
    place.validity_end = place.looked_back_end = 0;
    place.last_passed = -1;
  }
  if (loss.replaced() || place.next < loss.beginning) place.next = loss.beginning;
  place.hold(first, skipped);
}

}  // namespace halvard::kafka
