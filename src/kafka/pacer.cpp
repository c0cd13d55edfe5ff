#include "kafka/pacer.hpp"

#include <algorithm>

namespace halvard::kafka {
namespace {

/// By default librdkafka's producers wait up to this long between attempts to reconnect.
constexpr Duration kProducerBackoff = 10s;

}  // namespace

Pacer::Pacer(const Config& config, const std::vector<Place>& places, Instant now)
    : disorder_(config.disorder), idle_(config.idle) {
  for (const Place& place : places) {
    lanes_.push_back({.has_pulses = config.topics.at(place.partition.topic).has_pulses(),
                      .next = place.next,
                      .end = place.next,
                      .idle_at = now + idle_});
  }
}

void Pacer::set_ends(const std::vector<int64_t>& ends) {
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    lanes_[partition].end = ends[partition];
  }
}

void Pacer::note_outage(Instant now) {
  for (Lane& lane : lanes_) lane.idle_at = now + kProducerBackoff + idle_;
}

void Pacer::advance(size_t partition, int64_t next) {
  lanes_[partition].next = std::max(lanes_[partition].next, next);
}

void Pacer::note_time(size_t partition, int64_t time_ns, Instant now) {
  Lane& lane = lanes_[partition];
  lane.reached_ns = std::max(lane.reached_ns, std::min(lane.last_ns, time_ns));
  lane.last_ns = time_ns;
  lane.idle_at = std::max(lane.idle_at, now + idle_);
}

std::optional<size_t> Pacer::next_to_read() const {
  std::optional<size_t> found;
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    const Lane& lane = lanes_[partition];
    if (lane.next < lane.end && (!found || lane.reached_ns < lanes_[*found].reached_ns)) {
      found = partition;
    }
  }
  return found;
}

bool Pacer::awaited(const Lane& lane, Instant now) {
  return lane.next < lane.end || (lane.has_pulses && now < lane.idle_at);
}

bool Pacer::holds_back(size_t partition, Instant now) const {
  return std::ranges::none_of(lanes_, [&](const Lane& lane) {
    return awaited(lane, now) && lane.reached_ns < lanes_[partition].reached_ns;
  });
}

int64_t Pacer::horizon(Instant now, int64_t now_ns) const {
  int64_t reached_ns = now_ns;
  for (const Lane& lane : lanes_) {
    if (awaited(lane, now)) reached_ns = std::min(reached_ns, lane.reached_ns);
  }
  // A pulse exactly `disorder` behind may still come.
  return reached_ns - disorder_.count() - 1;
}

std::vector<int64_t> Pacer::positions() const {
  std::vector<int64_t> positions;
  positions.reserve(lanes_.size());
  for (const Lane& lane : lanes_) positions.push_back(lane.next);
  return positions;
}

}  // namespace halvard::kafka
