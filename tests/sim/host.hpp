#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/time.hpp"
#include "runtime/message.hpp"

namespace halvard::sim {

/// A machine that several processes share. All that it sends to other hosts, and all that it gets
/// from them, passes one queue in order. Its processes' clocks are right.
struct Host {
  struct Traffic {
    uint64_t messages = 0;
    uint64_t bytes = 0;
  };

  double bytes_per_second = 340e6;
  Duration per_packet = 15us;
  /// Lets a small load stand for a large one: a message's bytes past the first 2 KiB count so
  /// often.
  size_t byte_weight = 1;
  /// Nothing passes between it and other hosts.
  bool cut_off = false;
  Instant free_at;
  /// Weighted, in and out.
  uint64_t carried_bytes = 0;
  /// What it has sent to other hosts, in weighted bytes.
  std::map<MessageType, Traffic> sent;

  size_t weight_of(size_t bytes) const {
    const size_t head = std::min<size_t>(bytes, 2048);
    return kFramingBytes + head + (bytes - head) * byte_weight;
  }
  /// Queues a packet, and returns when it will have passed.
  Instant carry(Instant now, size_t bytes) {
    carried_bytes += bytes;
    const double nanoseconds = 1e9 * static_cast<double>(bytes) / bytes_per_second;
    return stall(now, per_packet + Duration(static_cast<int64_t>(nanoseconds)));
  }
  Instant stall(Instant now, Duration duration) {
    return free_at = std::max(free_at, now) + duration;
  }

 private:
  static constexpr size_t kFramingBytes = 80;
};

}  // namespace halvard::sim
