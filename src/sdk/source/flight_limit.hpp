#pragma once

#include <algorithm>
#include <cstddef>

#include "formats/source_messages.hpp"
#include "runtime/durations.hpp"

namespace halvard::source {

/// How much a source may have in flight. It starts small on each new ingest, so that resending a
/// backlog does not bury the other sources' takeovers. It grows with each acknowledgement, and
/// shrinks again while parcels only stand in a queue, where they hold up timing and frames.
class FlightLimit {
 public:
  size_t bytes() const { return bytes_; }

  /// A parcel of `weight` was acknowledged `took` after it was sent, with `in_flight` bytes out.
  void observe(Instant now, Duration took, size_t weight, size_t in_flight) {
    if (took <= quickest_ || now - quickest_at_ > kMemory) {
      quickest_ = took;
      quickest_at_ = now;
    }
    // A parcel may wait for the sync under way, as well as for its own.
    if (took > 2 * quickest_ + kQueueing) {
      bytes_ -= std::min(weight / 2, bytes_ - kLeastBytes);
    } else if (2 * in_flight >= bytes_) {
      bytes_ = std::min(bytes_ + weight, kMaxFlightBytes);
    }
  }

 private:
  static constexpr size_t kLeastBytes = size_t{4} << 20;
  static constexpr Duration kQueueing = 4 * kLeastWait;
  /// A path that has become slower for good is then taken as it is.
  static constexpr Duration kMemory = 4 * kLongestWait;

  size_t bytes_ = kLeastBytes;
  Duration quickest_ = Duration::max();
  Instant quickest_at_;
};

}  // namespace halvard::source
