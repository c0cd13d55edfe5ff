#include "adapters/kafka/namesakes.hpp"

#include <algorithm>

namespace halvard::kafka {
namespace {

constexpr size_t kComparedMessages = size_t{1} << 16;
constexpr size_t kFollowedCounts = 64;

}  // namespace

void Namesakes::watch(const ProducerKey& key, int32_t partition, int64_t id, int64_t time_ns,
                      std::span<const uint8_t> message) {
  // The arrays of pixels and of times lie at the two ends.
  const size_t end_bytes = std::min<size_t>(message.size(), 2048);
  const Seen seen{
      checksum(encode(std::pair(key, id)).span(), time_ns),
      checksum(message.first(end_bytes), checksum(message.last(end_bytes), message.size())),
      partition};
  seen_.resize(kComparedMessages);
  const Seen former = std::exchange(seen_[seen.label % kComparedMessages], seen);
  if (former.label != seen.label) {
    follow(key, partition, id, time_ns);
  } else if (former.content != seen.content) {
    found_[key] = found_[key] || former.partition == partition;
  }
}

/// One producer's higher ids are no older than its lower ones by more than the disorder.
void Namesakes::follow(const ProducerKey& key, int32_t partition, int64_t id,
                       std::optional<int64_t> time_ns) {
  std::vector<Count>& counts = counts_[key];
  const auto own = std::ranges::find_if(counts, [&](const Count& one) {
    return one.partition == partition && one.next_id == static_cast<uint64_t>(id);
  });
  Count step{partition, static_cast<uint64_t>(id) + 1, time_ns.value_or(0), time_ns.value_or(0)};
  if (own != counts.end()) {
    step = {partition, step.next_id, own->first_ns, time_ns.value_or(own->last_ns)};
    // One message long before may be a stray from another life.
    if (own->first_ns == own->last_ns && step.last_ns - own->last_ns > disorder_ns_)
      step.first_ns = step.last_ns;
    counts.erase(own);
  } else {
    // It may have restarted, and must not be taken to go on with those when it gets there.
    std::erase_if(counts, [&](const Count& one) { return one.next_id >= step.next_id; });
    if (!time_ns) return;
  }
  for (const Count& other : counts) {
    const auto [earlier_ns, later_ns] = std::minmax(step.last_ns, other.last_ns);
    if (earlier_ns - std::max(step.first_ns, other.first_ns) > disorder_ns_ &&
        later_ns - earlier_ns <= disorder_ns_) {
      found_[key] = found_[key] || other.partition == step.partition;
    }
  }
  counts.insert(counts.begin(), step);
  if (counts.size() > kFollowedCounts) counts.pop_back();
}

void Namesakes::forget(const ProducerKey& key) {
  found_.erase(key);
  counts_.erase(key);
}

}  // namespace halvard::kafka
