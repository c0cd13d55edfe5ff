#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace halvard::log {

/// Tells when a writer is working off a backlog, as after an outage. Windows wait for that, so the
/// log puts off whatever no commit needs: the third copy, repair and the archive. A rush is short,
/// so that a lasting overload does without none of them.
class Rush {
 public:
  explicit Rush(size_t backlog_bytes) : backlog_bytes_(backlog_bytes) {}

  /// Call it after each commit.
  void note(size_t uncommitted_bytes) { least_bytes_ = std::min(least_bytes_, uncommitted_bytes); }

  /// Ticks in which the writer is `stalled` do not use the rush up.
  void tick(size_t uncommitted_bytes, bool stalled) {
    if (least_bytes_ >= backlog_bytes_) {
      calm_ticks_ = 0;
      ticks_ += stalled ? 0 : 1;
    } else if (!on() || ++calm_ticks_ > kMostCalmTicks) {
      ticks_ = 0;
    }
    least_bytes_ = uncommitted_bytes;
  }

  bool on() const { return ticks_ >= kFirstTick && ticks_ < kLastTick; }

 private:
  /// A writer ticks every 100 ms.
  static constexpr uint64_t kFirstTick = 1;
  static constexpr uint64_t kLastTick = 150;
  static constexpr uint64_t kMostCalmTicks = 2;

  size_t backlog_bytes_;
  /// The least that was uncommitted since the last tick.
  size_t least_bytes_ = 0;
  uint64_t ticks_ = 0;
  uint64_t calm_ticks_ = 0;
};

}  // namespace halvard::log
