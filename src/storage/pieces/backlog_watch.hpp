#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.hpp"

namespace halvard::pieces {

/// Says whether a source is working off a backlog, and what that is short of. One begins when many
/// batches wait, and lasts for as long as it shrinks. If it ended where it begins, the work that
/// gave way would come back just there, and keep the source that far behind.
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

  /// Call it for each batch, after `has_backlog`.
  void note_ports(bool full, size_t waiting, Instant now) {
    if (full) full_until_ = now + kLongestStandstill;
    full_over_free_ += full ? 1 : -1;
    const bool has_ended = now >= ends_at_;
    if (!has_ended && now < judged_at_ + kLongestStandstill) return;
    // Passing a keeper over fills the ports by itself, so that goes on for as long as it helps.
    if (has_ended || waiting >= waiting_when_judged_)
      has_slow_keeper_ = !has_ended && !has_slow_keeper_ && full_over_free_ < 0;
    judged_at_ = now;
    waiting_when_judged_ = waiting;
    full_over_free_ = 0;
  }

  /// Whether the ports limit the backlog, and not the disks or one slow host.
  bool lacks_bandwidth(Instant now) const {
    return now < std::min(ends_at_, full_until_) && !has_slow_keeper_;
  }

 private:
  size_t fewest_ = 0;
  Instant ends_at_;
  Instant full_until_;
  Instant judged_at_;
  size_t waiting_when_judged_ = 0;
  /// Since then, how many more batches found the ports full than not.
  ptrdiff_t full_over_free_ = 0;
  /// The backlog has stood still though the ports mostly had room.
  bool has_slow_keeper_ = false;
};

}  // namespace halvard::pieces
