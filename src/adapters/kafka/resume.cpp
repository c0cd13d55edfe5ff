#include "adapters/kafka/resume.hpp"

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

void skip_loss(const Extent& extent, bool replaced, int64_t now_ns, Place& place) {
  place.lost_until_ns = now_ns;
  place.surely_lost = !replaced;
  place.newly_lost = true;
  place.last = {};
  if (replaced) place.replaced_ns = place.written_ns;
  const int64_t first = std::max(place.first(), extent.beginning);
  const std::set<int64_t> skipped = place.skipped();
  if (replaced || place.next < extent.beginning) place.next = extent.beginning;
  place.hold(first, skipped);
}

/// The step cannot be repeated as it was, so its pulses count as closed. Whatever Kafka still has
/// is read again, and is reported if it belongs to them.
void give_up_step(const Instrument& instrument, const Step& step, Progress& progress) {
  const auto period_ns = static_cast<int64_t>(1e9 / instrument.pulse_hz);
  progress.closed_ns = std::max(progress.closed_ns, step.horizon_ns + period_ns);
  progress.last_pulse_ns = 0;
  progress.anchors.clear();
}

}  // namespace

Cursor read_cursor(const Instrument& instrument, const Bytes& saved) {
  auto cursor = saved.empty() ? Cursor{} : decode<Cursor>(saved);
  if (!cursor || cursor->format == 0 || cursor->format > kCursorFormat) {
    throw Error("the cursor of {}'s timing source was saved by another program, or a later bridge",
                instrument.name);
  }
  if (std::exchange(cursor->format, kCursorFormat) == 1) {
    Progress& progress = cursor->checkpoint.progress;
    progress.open = {progress.next_pulse, progress.next_pulse};
    if (progress.last_pulse_ns != 0) {
      progress.anchors = {{progress.next_pulse - 1, progress.last_pulse_ns}};
    }
    if (cursor->step) cursor->step->id = 0;
  }
  return *cursor;
}

Cursor resume(const Instrument& instrument, const Config& config,
              const std::vector<Extent>& extents, const Resumption& from) {
  Cursor cursor = from.saved;
  const uint64_t present = fingerprint(instrument, config);
  if (cursor.step && cursor.fingerprint != present) {
    throw Error(
        "the last bridge did not stop cleanly, and had other topics or names: start it as it was, "
        "stop it with SIGINT, and then change them");
  }
  cursor.fingerprint = present;
  match_places(config, extents, cursor);
  Progress& progress = cursor.checkpoint.progress;
  bool lost = false;
  for (size_t index = 0; index < extents.size(); ++index) {
    const auto loss = find_loss(extents[index], cursor, index);
    if (!loss) continue;
    if (!from.skip_lost) throw Error("{}. To go on without what is lost, use --skip-lost", *loss);
    spdlog::warn("Going on without lost messages: {}.", *loss);
    skip_loss(extents[index], extents[index].replaces(read_end(cursor, index)), from.now_ns,
              cursor.checkpoint.places[index]);
    lost = true;
  }
  if (lost && cursor.step) give_up_step(instrument, *std::exchange(cursor.step, {}), progress);
  if (!cursor.step && progress.next_pulse < from.first_free) {
    progress.next_pulse = from.first_free;
    progress.open = {from.first_free, from.first_free};
    progress.anchors.clear();
  }
  return cursor;
}

}  // namespace halvard::kafka
