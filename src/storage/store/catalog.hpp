#pragma once

#include "storage/store/index.hpp"
#include "storage/store/journal_file.hpp"

namespace halvard::store {

/// However small the entries are, no read takes more. Each costs the process's thread as much as a
/// large one, for every reader.
inline constexpr size_t kMaxReadEntries = 256;

inline Slot slot_of(const JournalFile& file, const Place& place) {
  return {place.reach, file.number, place.position, place.length};
}

/// Which entry lies in which journal file, and so which files are still needed.
class Catalog {
 public:
  /// `on_empty` is told of each finished file whose last entry has gone.
  Catalog(uint64_t file_bytes, std::function<void(const JournalFile&)> on_empty)
      : file_bytes_(file_bytes), on_empty_(std::move(on_empty)) {}

  /// Files come oldest first. A second copy of an entry replaces the first.
  void hold(const SegmentId& segment, const JournalFile& file, const Place& place);
  /// Adds a file that will not be written again. It may be from a time when files had another size.
  void hold_all(const JournalFile& file, const Contents& contents, uint64_t bytes = 0);
  void trim(const SegmentId& segment, Offset end);
  /// Finishes the stripe's open file if no more than `bytes` of it are held, and returns whether
  /// it did. Nothing more may then be written to that file.
  [[nodiscard]] bool finish_if_within(const std::string& stripe, uint64_t bytes);
  /// The entry must be held.
  void erase(const SegmentId& segment, Offset offset);

  const std::map<SegmentId, SegmentIndex>& segments() const { return segments_; }
  const Slot* find(const SegmentId& segment, Offset offset) const;
  bool lies_at(const SegmentId& segment, Offset offset, const Slot& slot) const {
    const Slot* const current = find(segment, offset);
    return current != nullptr && *current == slot;
  }
  const JournalFile& file_of(const Slot& slot) const { return files_.at(slot.file).name; }
  /// The places of consecutive entries from `from` that share a file: at least one if `from` is
  /// held, and then up to `max_bytes` or `kMaxReadEntries`.
  std::vector<Place> places(const SegmentId& segment, Offset from, size_t max_bytes) const;

  /// The oldest finished file of which less than this part is held. A stripe's own files empty in
  /// order, and so count only `with_stripes`.
  std::optional<JournalFile> oldest_file_under(double part, bool with_stripes) const;
  Contents contents_of(const JournalFile& file) const;

  size_t entries() const { return entries_; }
  uint64_t used_bytes() const { return used_bytes_; }
  /// What holds no entry any more, in the files that streams share.
  uint64_t unused_bytes() const { return unused_bytes_; }

 private:
  struct FileUse {
    JournalFile name;
    uint64_t size = 0;
    uint64_t live_bytes = 0;
    bool finished = false;
  };

  void finish_file(const std::string& series, uint64_t bytes);
  void grow(FileUse& use, uint64_t size);
  void release(const Slot& slot);
  void drop_if_empty(uint32_t number);

  uint64_t file_bytes_;
  std::function<void(const JournalFile&)> on_empty_;
  std::map<SegmentId, SegmentIndex> segments_;
  std::map<uint32_t, FileUse> files_;
  /// By stripe, and the one that streams share by an empty name.
  std::map<std::string, uint32_t> unfinished_;
  size_t entries_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t unused_bytes_ = 0;
};

}  // namespace halvard::store
