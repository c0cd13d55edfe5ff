#pragma once

#include <list>

#include "storage/store/catalog.hpp"
#include "storage/store/disk_store.hpp"
#include "storage/store/entry_cache.hpp"
#include "storage/store/job_threads.hpp"

namespace halvard::store {

/// Answers a store's reads. Many readers fall behind together, and each wants the same entries, so
/// an entry comes from the disk once: reads under way are shared, and what they bring is kept.
/// The archiver's reads have threads of their own, and give way to nothing.
/// All calls and callbacks are on the process's thread.
class JournalReader {
 public:
  using Answer = std::function<void(std::vector<log::Entry>)>;

  /// `options` and `catalog` outlive it, and nothing given to `post` runs after it is destroyed.
  /// `give_way` is called on a background thread before each other read, and may block.
  JournalReader(const DiskOptions& options, Catalog& catalog, Post post,
                std::function<void()> give_way);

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
  /// So many waiters may join each read that begins. Asking all would make a long queue slow.
  static constexpr size_t kLookedAhead = 128;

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
  };
  /// Reads that wait for one another.
  struct Line {
    std::function<void()> give_way;
    /// One for each thread at most. The others wait, and look in the caches again at their turn.
    std::list<SharedLoad> loads;
    /// At most one for each read that the store's caller has under way.
    std::list<Waiter> queue;
    size_t sweep_at_size = 0;
    JobThreads job_threads{kThreads};
  };

  const log::Entry* cached(const Slot& slot) const;
  Pending join(Line& line, const SegmentId& segment, Offset from, size_t max_bytes, Answer answer);
  void fetch(Line& line, Waiter waiter);
  void wait_for_disk(Line& line, Waiter waiter);
  void move_up(Line& line);
  void share(Line& line, const SharedLoad& load, const JournalFile& file,
             std::span<const log::Entry> entries);
  void load(Line& line, const SegmentId& segment, const std::vector<Place>& places,
            const Answer& answer);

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
