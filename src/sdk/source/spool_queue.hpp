#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "runtime/env.hpp"
#include "sdk/source/spool_disk.hpp"

namespace halvard::source {

/// A record goes to disk once it has waited for an outcome for one to two of these.
inline constexpr Duration kSpoolInterval = 50ms;
/// Records that cannot be read for this long are given up, as every window waits for them.
inline constexpr Duration kSpoolReadPatience = 5s;

/// The records that have no outcome yet: the newest in memory, and the rest on disk. A record can
/// be taken as soon as it is pushed, so nothing waits for the disk while the cluster keeps up.
class SpoolQueue {
 public:
  struct Limits {
    uint64_t disk_bytes = 0;
    /// How much may wait in memory for which the disk has no room, and how much is read at once.
    size_t memory_bytes = 0;
  };

  /// `on_change` is called when records have been written or read.
  SpoolQueue(Env& env, std::shared_ptr<SpoolDisk> disk, Limits limits,
             std::function<void()> on_change);

  bool has_room(size_t weight) const;
  void push(SpoolRecord record);

  /// The first record that has not been taken. Null if there is none, or it is being read.
  SpoolRecord* next();
  /// No record up to `place` is wanted from `next` any more.
  void take_through(SpoolPlace place) { taken_ = std::max(taken_, place); }
  /// Nor need they be kept.
  void forget_through(SpoolPlace place);
  /// Whether every record has been taken.
  bool exhausted() const;

  /// Writes what is only in memory, as far as it fits, and waits for the disk. Returns the place up
  /// to which every record is on disk. Declarations of dropped batches beyond it are written too.
  SpoolPlace close();
  /// Nothing more is written or read.
  void stop();

  size_t memory_bytes() const { return memory_bytes_; }
  uint64_t disk_bytes() const { return disk_bytes_; }
  bool writes_fail() const { return !write_error_.empty(); }
  /// Why the disk is failing. Empty if it is not.
  const std::string& trouble() const { return write_error_.empty() ? read_error_ : write_error_; }

 private:
  struct Segment {
    uint64_t size = 0;
    /// How much of it has been read, or need not be.
    uint64_t read = 0;
    /// Of one that an earlier life left, it is known only once that is read.
    std::optional<SpoolPlace> last;
  };
  struct Write;

  std::shared_ptr<Write> plan_write(SpoolPlace through, uint64_t first_segment) const;
  /// What may be written before closing. The rest is kept for declarations.
  uint64_t usable_bytes() const;
  void schedule();
  void write_waiting();
  void write_declarations();
  void finish(const Write& write);
  void read_ahead();
  void release_through(SpoolPlace place);
  bool has_unread() const;
  bool is_unread(const Segment& segment) const;

  Env& env_;
  std::shared_ptr<SpoolDisk> disk_;
  Limits limits_;
  std::function<void()> on_change_;

  std::map<uint64_t, Segment> segments_;
  /// The segment that grows. It need not exist yet.
  uint64_t newest_ = 0;
  uint64_t disk_bytes_ = 0;
  /// Those that are not on disk yet, whether taken or not.
  std::deque<SpoolRecord> in_memory_;
  size_t memory_bytes_ = 0;
  std::deque<SpoolRecord> read_back_;
  /// A copy of the record that `next` gave from memory, for the caller to change.
  SpoolRecord offered_;
  SpoolPlace taken_;
  SpoolPlace forgotten_;
  SpoolPlace written_;
  /// The last record as the interval began.
  SpoolPlace due_;
  std::string write_error_;
  std::string read_error_;
  std::optional<Instant> unreadable_since_;
  bool write_planned_ = false;
  bool writing_ = false;
  bool reading_ = false;
  Pending write_step_;
  Pending read_step_;
  Pending removal_;
};

}  // namespace halvard::source
