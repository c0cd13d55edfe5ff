#pragma once

#include "storage/store/journal_reader.hpp"

namespace halvard::store {

/// Empties journal files that are kept for a small part of their entries, by writing those again.
/// Streams share the files, so one that is idle, or whose archiver lags, would otherwise keep all
/// the others' bytes on the disk. It has one small step under way, which live writes hardly feel.
class Compactor {
 public:
  /// Writes the entry, which lies at `from`, and then calls `finish`.
  using Rewrite = std::function<void(StoredEntry stored, Slot from)>;

  /// Past `most_unused_bytes` in all, it empties any file that is less than half in use.
  Compactor(const Catalog& catalog, JournalReader& reader, uint64_t most_unused_bytes,
            Rewrite rewrite)
      : catalog_(catalog),
        reader_(reader),
        most_unused_bytes_(most_unused_bytes),
        rewrite_(std::move(rewrite)) {}

  /// Starts the next step, if it is idle and there is work.
  void advance(bool short_of_room);
  void finish() { --under_way_; }

 private:
  std::optional<JournalFile> choose_file(bool short_of_room);

  const Catalog& catalog_;
  JournalReader& reader_;
  uint64_t most_unused_bytes_;
  Rewrite rewrite_;
  /// The file that is being emptied, and what has not been read of it.
  JournalFile file_;
  Contents unread_;
  /// The step's read, or its writes.
  size_t under_way_ = 0;
  uint32_t seen_thin_ = 0;
  Instant next_look_;
};

}  // namespace halvard::store
