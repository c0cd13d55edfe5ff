#pragma once

// One stream in an archive: a directory of chunks. A chunk is a file of consecutive entries, named
// after the first. A finished chunk has a table of its entries' places beside it, whose name says
// where the chunk ends, so that a listing alone tells what the archive holds.

#include <deque>
#include <mutex>

#include "instrument/instrument.hpp"
#include "store/journal_file.hpp"

namespace halvard::archive {

using store::FileSystem;
using store::OffsetRange;
using store::Path;

/// Where an archive keeps a stream.
inline Path stream_directory(const Path& archive, const std::string& stream) {
  return archive / "streams" / stream;
}

/// An instrument's streams: its sources' in order, and then its frames.
std::vector<std::string> streams_of(const Instrument& instrument);

struct Chunk {
  OffsetRange offsets;
  /// Of its first entry.
  Pulse reach;
  uint64_t bytes = 0;
};

/// Methods that touch the disk block, and throw `std::system_error`. Any thread may ask and read,
/// but only one at a time may change it.
class StreamFiles {
 public:
  /// A chunk is finished once it has this many bytes or entries.
  struct Limits {
    uint64_t bytes = uint64_t{64} << 20;
    size_t entries = 16384;
  };

  /// With `kRead` it changes nothing, and an archiver may be at work in the directory.
  /// With `kWrite` it finishes any chunk that a crash left open.
  StreamFiles(std::shared_ptr<FileSystem> files, Path directory, FileSystem::Mode mode,
              Limits limits);

  /// The first chunk that begins at `offset` or later.
  std::optional<Chunk> chunk_from(Offset offset) const;
  std::optional<Chunk> last_chunk() const;
  std::vector<OffsetRange> held() const;
  /// Where the last chunk ends.
  Offset end() const;
  uint64_t bytes() const;
  /// The last chunk whose first entry's reach does not pass `pulse`, or else the first chunk.
  std::optional<Chunk> chunk_for(Pulse pulse) const;
  /// Consecutive entries: at least one, and up to about `max_bytes` or `end`. None if `from` is
  /// missing, unreadable or damaged.
  std::vector<log::Entry> read(Offset from, size_t max_bytes, Offset end = Offset::max());
  /// The last entry whose reach does not pass `pulse`. It may read a table.
  std::optional<Offset> last_within(Pulse pulse);
  /// Where a reader should start for what passes `pulse`, without touching the disk. It is exact if
  /// the chunk has been read lately, and may otherwise be as early as the chunk's second entry.
  std::optional<Offset> seek(Pulse pulse) const;

  /// Writes consecutive entries from `written` or later. They are not held until they are secured.
  void write(std::span<const log::Entry> entries);
  /// Syncs what has been written, reads it back from the disk, and then holds it. If this or
  /// `write` throws, what was not secured may be forgotten, and then the next write starts a new
  /// chunk.
  void secure();
  /// Where the last write ends. Only the thread that writes may ask.
  Offset written() const;
  /// While there is a backlog, it trades the disk's other users' latency for speed.
  void set_hurried(bool hurried) { hurried_ = hurried; }
  void forget_unsecured() { draft_ = {}; }
  void finish_chunk();
  /// Deletes a finished chunk.
  void remove(const Chunk& chunk);
  /// Replaces a finished chunk, if `edit` says that it has changed any of its entries.
  void rewrite(const Chunk& chunk, const std::function<bool(log::Entry&)>& edit);

 private:
  using Table = std::vector<store::Place>;

  /// A chunk that is being written, as it will be once all of it is secured.
  struct Draft {
    std::unique_ptr<store::File> file;
    Chunk chunk;
    Table table;
    /// How many of the table's entries are secured.
    size_t secured = 0;
  };

  Path data_path(Offset begin) const;
  Path table_path(const Chunk& chunk) const;
  uint64_t salt_of(Offset begin) const;
  void recover(Offset begin, FileSystem::Mode mode);
  Table scan(Offset begin) const;
  std::shared_ptr<const Table> table_in_memory(Offset begin) const;
  std::shared_ptr<const Table> table_of(const Chunk& chunk);
  std::vector<log::Entry> read_places(Offset begin, std::span<const store::Place> places) const;
  size_t batch_bytes() const;
  void write_batch(Draft& draft, std::span<const log::Entry>& entries) const;
  void verify(Draft& draft) const;
  std::optional<Chunk> chunk_at(Offset offset) const;
  Draft start_chunk(const log::Entry& first);
  void forget_table(Offset begin);

  std::shared_ptr<FileSystem> files_;
  Path directory_;
  Limits limits_;
  /// It is taken out while the disk works on it, so that nothing is written behind a failure.
  Draft draft_;
  bool hurried_ = false;

  mutable std::mutex mutex_;
  std::map<Offset, Chunk> chunks_;
  uint64_t bytes_ = 0;
  /// The last answer of `held`, which walks every chunk. Readers ask with each request.
  mutable std::optional<std::vector<OffsetRange>> held_;
  /// The last chunk's, until it is finished.
  std::shared_ptr<const Table> open_table_;
  /// Those read last, by their chunks' first offsets.
  std::deque<std::pair<Offset, std::shared_ptr<const Table>>> tables_;
};

}  // namespace halvard::archive
