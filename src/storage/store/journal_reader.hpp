#pragma once

#include <list>

#include "base/thread_pool.hpp"
#include "storage/store/catalog.hpp"
#include "storage/store/disk_store.hpp"
#include "storage/store/entry_cache.hpp"
#include "storage/store/read_queue.hpp"

namespace halvard::store {

/// Answers a store's reads. Many readers fall behind together, and each wants the same entries, so
/// an entry comes from the disk once: reads under way are shared, and what they bring is kept.
/// The archiver's reads have threads of their own, and wait for no others.
/// All calls and callbacks are on the process's thread.
class JournalReader {
 public:
  using Answer = std::function<void(std::vector<log::Entry>)>;

  /// `options` and `catalog` outlive it, and nothing given to `post` runs after it is destroyed.
  JournalReader(const DiskOptions& options, Catalog& catalog, Post post);

  /// Keeps an entry that has just been synced.
  void remember(const Slot& slot, log::Entry entry, Instant now);
  /// As `Store::read`. A read that is cancelled before its turn costs nothing.
  Pending read(const SegmentId& segment, Offset from, size_t max_bytes, Answer answer);
  Pending read_to_archive(const SegmentId& segment, Offset from, size_t max_bytes, Answer answer);
  /// Reads held entries of one file from the disk, up to the first bad one. That one is then no
  /// longer held, unless it was trimmed or written again in the meantime.
  void load(const SegmentId& segment, const std::vector<Place>& places, const Answer& answer);

  void add_to(Report& report) const;

 private:
  static constexpr size_t kThreads = 2;
  /// A thread is given so much at once. With one piece, it would read only as often as the
  /// process's thread comes by. See journal/bugs/late-readers-never-catch-up.md.
  static constexpr size_t kRoundBytes = size_t{8} << 20;
  static constexpr size_t kRoundLoads = 64;

  /// For a background thread.
  using Job = std::function<void()>;

  struct Waiter {
    SegmentId segment;
    Offset from;
    size_t max_bytes = 0;
    Answer answer;
    /// It lives for as long as the caller's handle.
    std::weak_ptr<const void> wanted;
  };
  struct SharedLoad {
    SegmentId segment;
    std::vector<Place> places;
    std::vector<Waiter> waiters;

    bool brings(const SegmentId& of, Offset offset) const;
  };
  /// Reads that wait for one another.
  struct Line {
    /// Of the rounds under way, which are one for each thread at most.
    std::list<SharedLoad> loads;
    size_t rounds = 0;
    /// These look in the caches again at their turn.
    ReadQueue<Waiter> queue;
    ThreadPool job_threads{kThreads};
  };

  const log::Entry* cached(const Slot& slot) const;
  Pending join(Line& line, const SegmentId& segment, Offset from, size_t max_bytes, Answer answer);
  /// Answers it from memory, or has it wait for a load that is under way. If neither can be done,
  /// it returns false and leaves the waiter as it is.
  [[nodiscard]] bool needs_no_load(Line& line, Waiter& waiter);
  /// Gives each idle thread a round of the queue's first reads.
  void start_rounds(Line& line);
  Job plan_shared_load(Line& line, Waiter waiter);
  void share(Line& line, SharedLoad load, const JournalFile& file,
             std::span<const log::Entry> entries);
  Job plan_load(const SegmentId& segment, const std::vector<Place>& places, const Answer& answer);

  const DiskOptions& options_;
  Catalog& catalog_;
  Post post_;
  /// Apart, so that a long replay cannot push out what the live readers need.
  EntryCache written_;
  EntryCache loaded_;
  uint64_t reads_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t damaged_ = 0;
  Line readers_;
  Line archiver_;
};

}  // namespace halvard::store
