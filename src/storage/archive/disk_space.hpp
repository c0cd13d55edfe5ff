#pragma once

#include <deque>

#include "storage/archive/archiver.hpp"
#include "storage/archive/damage_check.hpp"
#include "storage/archive/repair.hpp"

namespace halvard::archive {

/// Looks after an archiver's disk: how much room it has, how that is shared among the streams, how
/// much the log is left to keep, and whether it can still be written.
class DiskSpace {
 public:
  /// The references outlive it. It keeps the context's figures of room up to date.
  DiskSpace(const Options& options, Context& context, Keepers& keepers);

  /// Call it once a second. A deletion under way needs the ballast's room.
  void tick(bool is_deleting);
  void follow_roster() { sharers_ = count_sharers(); }
  /// Unlike its room, this can be added up over archivers. It follows a deletion at once.
  uint64_t share_of_room() const;
  /// Whether entries wait for room, or will as soon as they come.
  bool is_full() const;
  /// The disk fault that the last trial write met, if any.
  const std::string& fault() const { return trial_fault_; }
  void add_to(Report& report) const;

 private:
  bool starved() const;
  bool takes_events() const;
  uint64_t count_sharers() const;
  void move_horizon(Instant now);
  void try_disk_later();
  uint64_t ballast_bytes() const;
  void measure(bool is_deleting);
  void set_room(uint64_t free_bytes);

  const Options& options_;
  Context& context_;
  Keepers& keepers_;
  Env& env_ = context_.env;
  std::shared_ptr<Directory> directory_ = context_.directory;
  DamageCheck damage_check_{env_, directory_};
  bool has_set_aside_ = false;
  /// What it held and its part of the disk's room, when that was last measured.
  uint64_t share_bytes_ = 0;
  uint64_t sharers_ = count_sharers();
  /// The times of the ticks since the horizon, and the bytes written by then.
  std::deque<std::pair<Instant, uint64_t>> ticks_;
  uint64_t counted_ = 0;
  double bytes_per_second_ = 0;
  Pending measuring_;
  Pending trial_;
  std::string trial_fault_;
};

}  // namespace halvard::archive
