#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace halvard::pieces {

/// Says whether a source is working off a backlog. One begins when many batches wait, and lasts for
/// as long as it shrinks. If it ended where it begins, the work that gave way would come back just
/// there, and keep the source that far behind.
class BacklogWatch {
 public:
  /// A backlog is over once it has not been any shorter for this long.
  static constexpr Duration kLongestStandstill = 2s;

  /// `waiting` is how many batches the source has yet to get saved.
  bool has_backlog(size_t waiting, size_t begins_above, Instant now) {
    if (waiting > begins_above || (now < ends_at_ && waiting < fewest_)) {
      fewest_ = waiting;
      ends_at_ = now + kLongestStandstill;
    }
    return now < ends_at_;
  }

 private:
  size_t fewest_ = 0;
  Instant ends_at_;
};

}  // namespace halvard::pieces
