#include "adapters/kafka/survey.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kAskAgainWait = 200ms;
constexpr Duration kLastMessageWait = 2s;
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
    const int64_t offset = place->last.offset;
    if (offset < extent.beginning || offset >= extent.end) continue;
    probes.push_back({.partition = extent.partition, .next = offset, .last = place->last});
    probed.push_back(&extent);
  }
  consumer.start(probes);
  for (size_t index = 0; index < probes.size(); ++index) {
    const auto message = consumer.read(index, kLastMessageWait);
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
    extents.push_back({partition, (*beginnings)[extents.size()], (*ends)[extents.size()]});
  }
  return compare_last_messages(consumer, places, extents) ? std::optional(extents) : std::nullopt;
}

}  // namespace

std::vector<Extent> survey(const Config& config, const std::vector<Place>& places, bool must_exist,
                           const std::function<void()>& waiting) {
  std::optional<Consumer> consumer;
  for (int tries = 0;; ++tries) {
    if (!consumer || consumer->started()) consumer.emplace(config.properties);
    const bool last_try = must_exist && tries >= kTriesForMissingTopic;
    if (auto extents = try_survey(*consumer, config, places, last_try)) return *extents;
    if (tries == 0) spdlog::warn("Waiting for Kafka: {}.", consumer->trouble());
    waiting();
    std::this_thread::sleep_for(kAskAgainWait);
  }
}

}  // namespace halvard::kafka
