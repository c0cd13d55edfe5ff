#include "kafka/resume.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"

namespace halvard::kafka {
namespace {

/// A sensor may last have changed long ago, so a new bridge reads this many earlier messages.
constexpr int64_t kReadingsLookBack = 10'000;

uint64_t fingerprint(const Instrument& instrument, const Config& config) {
  const Bytes settings =
      encode(std::pair(std::pair(config.topics, config.names), instrument.pulse_hz));
  return checksum(settings.span());
}

int64_t first_offset(const Config& config, const Extent& extent, bool topic_known) {
  const TopicUse& use = config.topics.at(extent.partition.topic);
  if (topic_known || config.from_beginning) return extent.beginning;
  if (use.has_pulses() || use.runs) return extent.end;
  return std::max(extent.beginning, extent.end - kReadingsLookBack);
}

/// Gives the cursor the places of `extents`, in their order.
void match_places(const Config& config, const std::vector<Extent>& extents, Cursor& cursor) {
  const std::vector<Place> saved = std::exchange(cursor.checkpoint.places, {});
  std::set<std::string> topics;
  for (const Place& place : saved) topics.insert(place.partition.topic);
  std::vector<int64_t> ends;
  for (const Extent& extent : extents) {
    const auto old = std::ranges::find(saved, extent.partition, &Place::partition);
    const bool known = old != saved.end();
    const int64_t first = first_offset(config, extent, topics.contains(extent.partition.topic));
    const Place& place =
        cursor.checkpoint.places.emplace_back(known ? *old : Place{extent.partition, first});
    ends.push_back(known && cursor.step ? cursor.step->ends.at(old - saved.begin()) : place.next);
  }
  if (cursor.step) cursor.step->ends = std::move(ends);
}

std::optional<std::string> find_loss(const std::vector<Extent>& extents, const Cursor& cursor) {
  for (size_t index = 0; index < extents.size(); ++index) {
    const auto& [partition, beginning, end] = extents[index];
    const Place& place = cursor.checkpoint.places[index];
    const int64_t read = cursor.step ? cursor.step->ends[index] : place.next;
    if (place.first() < beginning || read > end) {
      return fmt::format(
          "partition {} of '{}' now runs from offset {} to {}, but the bridge is between {} and {}",
          partition.number, partition.topic, beginning, end, place.first(), read);
    }
  }
  return std::nullopt;
}

/// The step cannot be repeated as it was, so its pulses count as closed. Whatever Kafka still has
/// is read again, and is late if it belongs to them.
void skip_loss(const Instrument& instrument, const std::vector<Extent>& extents, Cursor& cursor) {
  if (cursor.step) {
    int64_t& closed_ns = cursor.checkpoint.progress.closed_ns;
    const auto period_ns = static_cast<int64_t>(1e9 / instrument.pulse_hz);
    closed_ns = std::max(closed_ns, cursor.step->horizon_ns + period_ns);
    cursor.checkpoint.progress.last_pulse_ns = 0;
    cursor.step.reset();
  }
  for (size_t index = 0; index < extents.size(); ++index) {
    const Extent& extent = extents[index];
    Place& place = cursor.checkpoint.places[index];
    std::vector<int64_t> held = place.held_offsets();
    if (place.next < extent.beginning || place.next > extent.end) place.next = extent.beginning;
    std::erase_if(held, [&](int64_t at) { return at < extent.beginning || at >= place.next; });
    place.set_held(held);
  }
}

}  // namespace

Cursor resume(const Instrument& instrument, const Config& config,
              const std::vector<Extent>& extents, const Resumption& from) {
  auto cursor = from.saved.empty() ? Cursor{} : decode<Cursor>(from.saved);
  if (!cursor || cursor->format != kCursorFormat) {
    throw Error("the cursor of {}'s timing source was not saved by this version of the bridge",
                instrument.name);
  }
  const uint64_t present = fingerprint(instrument, config);
  if (cursor->step && cursor->fingerprint != present) {
    throw Error(
        "the last bridge did not stop cleanly, and had other topics or names: start it as it was, "
        "stop it with SIGINT, and then change them");
  }
  cursor->fingerprint = present;
  match_places(config, extents, *cursor);
  if (const auto loss = find_loss(extents, *cursor)) {
    if (!from.skip_lost) throw Error("{}. To go on without what is lost, use --skip-lost", *loss);
    spdlog::warn("Going on without lost messages: {}.", *loss);
    skip_loss(instrument, extents, *cursor);
  }
  Pulse& next = cursor->checkpoint.progress.next_pulse;
  if (!cursor->step) next = std::max(next, from.first_free);
  return *cursor;
}

}  // namespace halvard::kafka
