#include "adapters/kafka/survey.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kAskAgainWait = 200ms;
/// A broker that has just started may not know a topic yet.
constexpr int kTriesForMissingTopic = 25;

/// Returns false if one could not be read.
bool compare_last_messages(Consumer& consumer, const std::vector<Place>& places,
                           std::vector<Extent>& extents) {
  std::vector<Place> probes;
  std::vector<Extent*> probed;
  for (Extent& extent : extents) {
    const auto place = std::ranges::find(places, extent.partition, &Place::partition);
    if (place == places.end()) continue;
    extent.differs =
        !place->topic_id.empty() && !extent.topic_id.empty() && place->topic_id != extent.topic_id;
    const int64_t offset = place->last.offset;
    if (extent.differs || offset < extent.beginning || offset >= extent.end) continue;
    probes.push_back({.partition = extent.partition, .next = offset, .last = place->last});
    probed.push_back(&extent);
  }
  consumer.start(probes);
  for (size_t index = 0; index < probes.size(); ++index) {
    const auto message = consumer.await(index);
    if (!message) return false;
    const LastMessage& last = probes[index].last;
    // Compaction may have removed it, which shows nothing.
    probed[index]->differs =
        message->owner && message->offset == last.offset &&
        Record{{}, message->written_ns, message->value}.digest() != last.checksum;
  }
  return true;
}

std::optional<std::vector<Extent>> try_survey(Consumer& consumer, const Config& config,
                                              const std::vector<Place>& places, bool must_exist) {
  const auto layout = consumer.layout(config.topics, must_exist);
  const auto beginnings = layout ? consumer.beginnings(layout->partitions) : std::nullopt;
  const auto ends = beginnings ? consumer.ends(layout->partitions) : std::nullopt;
  if (!layout || !beginnings || !ends) return std::nullopt;
  std::vector<Extent> extents;
  for (const Partition& partition : layout->partitions) {
    Extent extent{partition, (*beginnings)[extents.size()], (*ends)[extents.size()]};
    const auto& [name, number] = partition;
    if (layout->ids.contains(name)) extent.topic_id = layout->ids.at(name);
    const bool is_new = std::ranges::count(places, partition, &Place::partition) == 0;
    extent.compacted =
        is_new && config.topics.at(name).readings && consumer.is_compacted(name).value_or(false);
    extents.push_back(std::move(extent));
  }
  return compare_last_messages(consumer, places, extents) ? std::optional(extents) : std::nullopt;
}

}  // namespace

std::vector<Extent> survey(const Config& config, const std::vector<Place>& places, bool must_exist,
                           const std::function<void()>& waiting) {
  std::optional<Consumer> consumer;
  bool was_told = false;
  const auto keep_waiting = [&] {
    if (!std::exchange(was_told, true)) spdlog::warn("Waiting for Kafka: {}.", consumer->trouble());
    waiting();
    return true;
  };
  for (int tries = 0;; ++tries) {
    if (!consumer || consumer->started()) consumer.emplace(config.properties, keep_waiting);
    const bool last_try = must_exist && tries >= kTriesForMissingTopic;
    if (auto extents = try_survey(*consumer, config, places, last_try)) return *extents;
    keep_waiting();
    std::this_thread::sleep_for(kAskAgainWait);
  }
}

}  // namespace halvard::kafka
