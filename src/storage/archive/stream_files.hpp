#pragma once

#include <deque>
#include <list>
#include <mutex>

#include "model/instrument/instrument.hpp"
#include "storage/archive/chunk_index.hpp"

namespace halvard::archive {

/// Where an archive keeps a stream.
inline Path stream_directory(const Path& archive, const std::string& stream) {
  return archive / "streams" / stream;
}

/// An instrument's streams, its sources' first.
std::vector<std::string> streams_of(const Instrument& instrument);

/// A restart from either of the last two snapshots reads about this far back. The log keeps as
/// much, so that it needs no archiver.
inline uint64_t replayed_pulses(const Instrument& instrument) {
  return uint64_t{instrument.barrier_pulses} * 5 / 2;
}

/// Whether two copies of an entry are of different histories. Either may have lost its events.
inline bool differ(const log::Entry& one, const log::Entry& other) {
  return one.deleted == 0 && other.deleted == 0 &&
         (one.head != other.head || one.state != other.state);
}

/// One stream in an archive: a sparse map from offsets to entries, as a directory of chunks.
///
/// Methods that touch the disk block, and throw `std::system_error`. Any thread may ask. With
/// `kRead` any may also read; with `kWrite` only one at a time may touch the disk.
class StreamFiles {
 public:
  /// A chunk is finished once it has this many bytes or entries.
  struct Limits {
    uint64_t bytes = uint64_t{64} << 20;
    size_t entries = 16384;
    /// New chunks have higher numbers than this.
    uint64_t numbers_after = 0;
    /// Unless it is 0, chunks end at its multiples, so that a term can be given up whole.
    uint64_t term_entries = 0;
  };

  /// With `kRead` it changes nothing, and an archiver may be at work in the directory.
  /// With `kWrite` it finishes any chunk that a crash left open.
  StreamFiles(std::shared_ptr<FileSystem> files, Path directory, FileSystem::Mode mode,
              Limits limits);

  /// The same files as with `kRead`, as they are now. It does not touch the disk.
  std::unique_ptr<StreamFiles> reader() const;

  /// What is secured, and not known to be damaged. Deleted entries count.
  log::Ranges held() const;
  /// The same, with what waits to be secured.
  log::Ranges written() const;
  /// Where `held` ends.
  Offset end() const;
  uint64_t bytes() const;
  /// Of the chunks whose entries begin there.
  uint64_t bytes_in(OffsetRange offsets) const;
  /// How often a read has met damage.
  uint64_t damaged() const;
  /// Where the last of the chunks begins that could not be scanned at the start. Nothing tells
  /// where such a chunk ends.
  std::optional<Offset> last_unreadable() const;
  /// As in `ChunkIndex`.
  std::optional<Extent> extent_from(Offset offset) const;
  std::optional<Chunk> chunk_for(Pulse pulse) const;
  bool is_overlapped(const Chunk& chunk) const;
  /// Nothing if there is no such chunk.
  std::optional<uint64_t> bytes_of(Chunk::Key chunk) const;
  Path taken_path(const Chunk& chunk) const { return files_.taken_path(chunk); }
  /// The entries in `offsets` have their reach within these, as far as the chunks' names tell.
  std::pair<Pulse, Pulse> reach_around(OffsetRange offsets) const;

  /// Consecutive entries: at least one, and up to about `max_bytes` or `end`. None if `from` is
  /// missing, unreadable or damaged. With `kWrite` it then leaves `held`.
  std::vector<log::Entry> read(Offset from, size_t max_bytes, Offset end = Offset::max());
  /// All of `offsets`, or it throws.
  std::vector<log::Entry> read_all(OffsetRange offsets);
  /// The last entry whose reach does not pass `pulse`. It may read a table.
  std::optional<Offset> last_within(Pulse pulse);
  /// Where a reader should start for what passes `pulse`, without touching the disk. It is exact if
  /// the chunk has been read lately, and may otherwise be as early as the chunk's second entry. If
  /// the place is in a hole or past the end, the entry before the result is not held.
  std::optional<Offset> seek(Pulse pulse) const;

  /// Entries may come in any order, but each jump begins a chunk. They are not held until they are
  /// secured. If this or `secure` throws, some of what was not secured is forgotten.
  /// It takes over the files that `origins` name, where it can, and does not write those bodies.
  void write(std::span<const log::Entry> entries, const Origins& origins = {});
  /// Syncs what has been written, reads it back from the disk, and then holds it.
  void secure();
  /// Frees what a log node wrote to files after their chunks were finished. Call it now and then.
  void cut_tails();
  /// Writes the chunks again that it has finished since the last call, if they are mostly padding.
  void compact();
  /// While there is a backlog, it trades the disk's other users' latency for speed.
  void set_hurried(bool hurried) { hurried_ = hurried; }
  /// Writes and secures entries in place of those that are held there.
  void replace(std::span<const log::Entry> entries);
  /// Writes the extent's chunk again, with `change` applied to each entry. It keeps its name,
  /// unless some of its entries are not held.
  void rewrite(Extent extent, const std::function<void(log::Entry&)>& change);
  /// It needs no free space, unless the extent's chunk is still open.
  void remove(const Extent& extent);
  /// Removes the chunk that `last_unreadable` has named.
  void remove_unreadable(Offset begin);
  /// Moves the chunks that go past `from` to another directory, and keeps what is before it.
  /// Nothing before `from` has a higher reach than `reach`.
  void set_aside(Offset from, Pulse reach, const Path& directory);
  /// A reader goes on as if they had been moved.
  void ignore_from(Offset from);

 private:
  using SharedTable = std::shared_ptr<const Table>;

  explicit StreamFiles(ChunkFiles files) : files_(std::move(files)), writable_(false) {}
  void recover(Chunk chunk);
  void hold(const Chunk& chunk, OffsetRange offsets);
  SharedTable table_in_memory(const Chunk& chunk) const;
  SharedTable table_of(const Chunk& chunk);
  std::vector<log::Entry> read_rewritten(Chunk chunk, OffsetRange offsets, size_t max_bytes);
  void remember(const Chunk& chunk, SharedTable table);
  void give_up(const Chunk& chunk, OffsetRange offsets);
  void give_up_vanished();
  size_t batch_bytes() const;
  /// Null unless the entry's body is in a file that is worth taking over, and has not been tried.
  const Path* new_file_of(const log::Entry& entry, const Origins& origins) const;
  /// Runs `work` on the first draft, and forgets the draft if that throws.
  void change_draft(const std::function<void(Draft&)>& work);
  void secure(Draft& draft);
  void finish_drafts(const std::function<bool(const Chunk&)>& chosen);

  ChunkFiles files_;
  bool writable_;
  Limits limits_;
  /// The one that was written last comes first.
  std::list<Draft> drafts_;
  uint64_t last_number_ = 0;
  bool hurried_ = false;
  /// The last few of the log node's files that it has tried to take over.
  std::deque<Path> tried_;
  /// The chunks whose `TakenFile` may yet need cutting.
  std::vector<Chunk::Key> with_tails_;
  /// Those that wait for `compact`.
  std::vector<Chunk> loose_;

  mutable std::mutex mutex_;
  ChunkIndex index_;
  log::Ranges unsecured_;
  uint64_t damaged_ = 0;
  /// Only their keys are known.
  std::vector<Chunk> unreadable_;
  /// Those written or read last.
  std::deque<std::pair<Chunk::Key, SharedTable>> tables_;
};

}  // namespace halvard::archive
