#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>

#include "base/time.hpp"

namespace halvard::store {

/// Who waits for a thread's reads and writes.
enum class Standing : uint8_t {
  /// A frame or an acknowledgement does: the log's writes.
  kLive,
  /// The archive, repair, snapshots, and readers that have fallen behind.
  kNeeded,
  /// Only whoever asked: recounts, reductions and exports.
  kSpare,
};

/// One disk's budget, which all of a host's processes share. A device serves what it has been sent
/// in any order, so a sync waits for all the bytes under way, whatever their priority. While the
/// disk takes live writes, all else therefore goes in small steps, of which only a few are under
/// way. It decides only when to read and write. See journal/disk-budget.md.
///
/// Needed work never waits, but takes the slots of spare work. So nothing here starves the archive.
class DiskBudget {
 public:
  static constexpr size_t kStepBytes = size_t{256} << 10;
  static constexpr size_t kSlots = 3;

  /// It begins as zeros. Any contents are valid, so a process may stop or end at any moment.
  struct Shared {
    /// When the last live write began, by the steady clock.
    std::atomic<int64_t> live_ns;
    /// When each step under way began, or 0.
    std::array<std::atomic<int64_t>, kSlots> slots;
    /// Rises as slots are given back, and wakes those that wait.
    std::atomic<uint32_t> returns;
  };

  struct Times {
    /// The budget holds for this long after a live write.
    Duration live_for = 1s;
    /// No slot is held for longer, and no step waits for longer.
    Duration patience = 50ms;
    /// After a step this slow, the disk is so crowded that a request waits about as long whatever
    /// its size. Needed work then sends the rest at once.
    Duration crowded_step = 3ms;
  };

  /// Reads or writes those bytes of the whole. It returns false to do without the rest.
  using Step = std::function<bool(size_t begin, size_t size)>;

  explicit DiskBudget(Shared& shared) : shared_(shared) {}
  DiskBudget(Shared& shared, Times times) : shared_(shared), times_(times) {}

  /// Calls `step` for consecutive parts of `bytes`. Any thread may call it.
  void transfer(Standing standing, size_t bytes, const Step& step) const;
  void note_live_write() const;
  bool has_live_writes() const;

 private:
  class Slot;

  Shared& shared_;
  Times times_;
};

}  // namespace halvard::store
