#pragma once

#include <list>

#include "store/catalog.hpp"
#include "store/disk_store.hpp"
#include "store/entry_cache.hpp"
#include "store/lane.hpp"

namespace halvard::store {

/// Answers a store's reads. Many readers fall behind together, and each wants the same entries, so
/// an entry comes from the disk once: reads under way are shared, and what they bring is kept.
/// All calls and callbacks are on the process's thread.
class JournalReader {
 public:
  using Answer = std::function<void(std::vector<log::Entry>)>;

  /// `options` and `catalog` outlive it, and nothing given to `post` runs after it is destroyed.
  /// `give_way` is called on a background thread before each read, and may block.
  JournalReader(const DiskOptions& options, Catalog& catalog, Post post,
                std::function<void()> give_way);

  /// Keeps an entry that has just been synced.
  void remember(const Slot& slot, log::Entry entry, Instant now);
  /// As `Store::read`. A read that is cancelled before its turn costs nothing.
  Pending read(const SegmentId& segment, Offset from, size_t max_bytes, Answer answer);
  /// Reads held entries of one file from the disk, up to the first bad one. That one is then no
  /// longer held, unless it was trimmed or written again in the meantime.
  void load(const SegmentId& segment, const std::vector<Place>& places, const Answer& answer);

  void add_to(Report& report) const;

 private:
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

  const log::Entry* cached(const Slot& slot) const;
  void fetch(Waiter waiter);
  void wait_for_disk(Waiter waiter);
  void share(const SharedLoad& load, const JournalFile& file, std::span<const log::Entry> entries);

  const DiskOptions& options_;
  Catalog& catalog_;
  Post post_;
  std::function<void()> give_way_;
  /// Apart, so that a long replay cannot push out what the live readers need.
  EntryCache written_;
  EntryCache loaded_;
  /// One for each thread at most. The other reads wait, and look in the caches again at their turn.
  std::list<SharedLoad> loads_;
  /// At most one for each read that the store's caller has under way.
  std::list<Waiter> queue_;
  uint64_t reads_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t damaged_ = 0;
  Lane lane_;
};

}  // namespace halvard::store
