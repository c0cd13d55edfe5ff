#pragma once

// How a process takes part in its host's budgets. One that has joined no host keeps to none.

#include <filesystem>
#include <optional>

#include "storage/store/disk_budget.hpp"

namespace halvard::store {

struct HostMember {
  /// The host's data directory. Empty for none.
  std::filesystem::path data;
  /// That of the threads that say nothing else.
  Standing standing = Standing::kNeeded;
  /// How many of its threads may do `SpareWork` at once, while the host has live writes.
  size_t spare_cores = SIZE_MAX;
};

/// Spare work gets this part of a host's cores beside live work, since frames are late whenever all
/// cores are busy, however low the others' priority. See journal/work-beside-frames.md.
inline size_t spare_part_of(size_t cores) {
  return (cores + 3) / 4;
}

/// It holds for the files that are opened from now on.
void join_host(HostMember member);

/// The budget of the disk that an open file is on.
class FileBudget {
 public:
  explicit FileBudget(int descriptor);

  /// As `DiskBudget::transfer`, with the calling thread's standing.
  void transfer(size_t bytes, const DiskBudget::Step& step) const;

 private:
  const DiskBudget* host_ = nullptr;
  /// Null also if the file is in memory.
  const DiskBudget* disk_ = nullptr;
  Standing usual_ = Standing::kNeeded;
};

/// Gives this thread a standing while it lives.
class StandingScope {
 public:
  explicit StandingScope(Standing standing);
  ~StandingScope();
  StandingScope(const StandingScope&) = delete;
  StandingScope& operator=(const StandingScope&) = delete;

 private:
  std::optional<Standing> before_;
};

/// Waits for one of the process's spare cores, in order of coming, and keeps it while it lives.
/// Meanwhile the thread's standing is spare, and it may not wait for other such work.
class SpareWork {
 public:
  SpareWork();
  ~SpareWork();
  SpareWork(const SpareWork&) = delete;
  SpareWork& operator=(const SpareWork&) = delete;

 private:
  StandingScope standing_{Standing::kSpare};
};

}  // namespace halvard::store
