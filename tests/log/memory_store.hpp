#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "runtime/env.hpp"
#include "storage/store/journal_file.hpp"

namespace halvard::sim {

/// A simulated disk, which outlasts the processes that use it.
struct Disk {
  /// What is synced. Copy it and put it back for an old disk; clear it for an empty one. Do either
  /// only while no store is open on it.
  struct Contents {
    std::map<store::SegmentId, std::map<Offset, log::Entry>> entries;
    std::map<std::string, Bytes> notes;
    /// Entries that look held until they are read.
    std::set<std::pair<store::SegmentId, Offset>> damaged;
  };

  Contents contents;
  /// Each sync and each read takes up to this much longer.
  Duration slowness{};
  store::Space space = store::Space::kPlenty;
  /// Only for `free_bytes`.
  uint64_t size_bytes = uint64_t{100} << 30;
  /// The next sync fails, and with it all later writes of that store.
  bool fail_next_sync = false;
  /// How often a sync has failed, a write has not fitted, and a read has met damage.
  uint64_t failed_syncs = 0;
  uint64_t refused_writes = 0;
  uint64_t damaged_reads = 0;

  /// If set, it gives the file system of the archiver beside it. The pieces that this asks for are
  /// then laid out there, under `kSharedDirectory`, as a real store would have written them.
  std::function<std::shared_ptr<store::FileSystem>()> shared_files;
  static constexpr const char* kSharedDirectory = "log";

  /// Whether it has an intact copy of that entry.
  bool holds(const store::SegmentId& segment, Offset offset) const;
  /// Damages the entry that `random` picks. Returns false if there is none.
  bool damage(uint64_t random);
};

/// A `Store` on a simulated disk. When it is destroyed, each unsynced write may or may not be lost.
class MemoryStore : public store::Store {
 public:
  MemoryStore(Env& env, Disk& disk);
  ~MemoryStore() override;
  MemoryStore(const MemoryStore&) = delete;
  MemoryStore& operator=(const MemoryStore&) = delete;

  void append(const store::SegmentId& segment, log::Entry entry,
              std::function<void(store::WriteStatus)> done) override;
  Pending read(const store::SegmentId& segment, Offset from, size_t max_bytes,
               std::function<void(std::vector<log::Entry>)> done) override;
  std::optional<store::Whereabouts> share(const store::SegmentId& segment, Offset offset) override;
  std::vector<store::SegmentId> segments() const override;
  std::vector<store::OffsetRange> held(const store::SegmentId& segment) const override;
  std::optional<Offset> seek(const store::SegmentId& segment, Pulse pulse) const override;
  void trim(const store::SegmentId& segment, Offset end) override;
  void set_note(const std::string& key, Bytes value) override;
  void sync_notes(const std::function<void(store::WriteStatus)>& done) override;
  const std::map<std::string, Bytes>& notes() const override { return notes_; }
  size_t unsynced_bytes() const override { return unsynced_bytes_; }
  store::Space space() const override { return disk_.space; }
  uint64_t used_bytes() const override;
  uint64_t free_bytes() const override;

 private:
  struct Write {
    store::SegmentId segment;
    log::Entry entry;
    std::function<void(store::WriteStatus)> done;
  };

  struct SharedFile {
    store::JournalFile name;
    uint64_t bytes = 0;
    /// Is past all its entries.
    Offset end;
  };

  Duration delay(Duration least, Duration most);
  void start_sync();
  void finish_sync(size_t writes);
  void keep(const store::SegmentId& segment, const log::Entry& entry);
  void index(const store::SegmentId& segment);
  std::vector<log::Entry> read_now(const store::SegmentId& segment, Offset from, size_t max_bytes);

  Env& env_;
  Disk& disk_;
  std::map<store::SegmentId, std::vector<store::OffsetRange>> held_;
  std::map<store::SegmentId, uint64_t> held_bytes_;
  std::map<std::string, Bytes> notes_;
  std::map<store::SegmentId, std::deque<SharedFile>> shared_;
  std::deque<Write> unsynced_;
  size_t unsynced_bytes_ = 0;
  bool failed_ = false;
  Pending sync_;
  Pending save_notes_;
  std::vector<Pending> note_syncs_;
};

}  // namespace halvard::sim
