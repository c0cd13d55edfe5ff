#pragma once

// A chunk is a file of consecutive entries of one stream. A finished chunk has a table of its
// entries' places beside it, whose name says where the chunk ends, so that a listing alone tells
// what an archive holds. A chunk is appended to, or written again without some events. It then
// keeps its name, so that a backup that has listed it still finds it, and changes its size, so that
// neither version passes with the other's table.
// A record holds one entry, or a run of small ones that are compressed together.

#include "storage/store/journal_file.hpp"

namespace halvard::archive {

using store::FileSystem;
using store::OffsetRange;
using store::Path;

struct Chunk {
  OffsetRange offsets;
  /// Of its first entry.
  Pulse reach;
  uint64_t bytes = 0;
  /// Rises as the stream's chunks are begun. Where two overlap, the higher number holds. The
  /// first release wrote only 0, and no `last_reach`.
  uint64_t number = 0;
  Pulse last_reach = Pulse::max();

  using Key = std::pair<Offset, uint64_t>;
  Key key() const { return {offsets.begin, number}; }
};

/// Where an entry lies in its chunk.
struct Row : store::Place {
  /// As in `log::Entry`.
  uint64_t deleted = 0;
  /// Its own size, if it is compressed in one record with its neighbours.
  uint32_t plain_length = 0;
  MSGPACK_DEFINE(offset, reach, position, length, deleted, plain_length)

  Offset end() const { return offset + std::max<uint64_t>(deleted, 1); }
};

using Table = std::vector<Row>;

/// The rows of consecutive entries from the one that holds `range.begin`, up to about `max_bytes`.
std::span<const Row> select_rows(std::span<const Row> table, OffsetRange range, size_t max_bytes);

/// A chunk that is being written, as it will be once all of it is secured.
struct Draft {
  std::unique_ptr<store::File> file;
  Chunk chunk;
  Table table;
  /// How many of the table's entries are secured.
  size_t secured = 0;
};

/// The files of one stream's chunks. Every method blocks, and throws `std::system_error`.
class ChunkFiles {
 public:
  ChunkFiles(std::shared_ptr<FileSystem> files, Path directory)
      : files_(std::move(files)), directory_(std::move(directory)) {}

  struct Listing {
    std::vector<Chunk> finished;
    /// Only their keys are known.
    std::vector<Chunk> unfinished;
    /// What the tables say that do not fit their chunks. Copying a backup back leaves such.
    std::vector<Chunk> misfits;
  };
  /// With `measure`, a table counts only if its chunk has the size that it says. Otherwise, only if
  /// the chunk has no other.
  Listing list(bool measure) const;

  /// Finds the intact entries of a chunk, and if there are any, fills in the rest of `chunk`.
  Table scan(Chunk& chunk) const;
  std::optional<Table> load_table(const Chunk& chunk) const;
  /// Stops before the first entry that is damaged.
  std::vector<log::Entry> read(const Chunk& chunk, std::span<const Row> rows) const;

  Draft begin(const log::Entry& first, uint64_t number) const;
  /// Writes the first few of `entries`, and takes them off.
  void append(Draft& draft, std::span<const log::Entry>& entries, size_t max_bytes,
              size_t max_rows) const;
  /// Syncs the draft, and reads its new entries back.
  void verify(Draft& draft, size_t batch_bytes) const;
  /// Puts a file of `entries` in place of a finished chunk's, and describes that in `chunk`. It
  /// then has no table, and needs `sync`. A crash leaves the old file or the new one.
  Table rewrite(Chunk& chunk, std::span<const log::Entry> entries, size_t batch_bytes) const;
  /// Removes what a crash has left of a `rewrite`.
  void remove_leftovers() const;
  /// Nothing if it cannot be opened.
  std::optional<uint64_t> size_of(const Chunk& chunk) const;
  void sync(const Chunk& chunk) const;
  void save_table(const Chunk& chunk, const Table& table) const;
  void remove_table(const Chunk& chunk) const;
  void remove(const Chunk& chunk) const;
  void move(const Chunk& chunk, const Path& directory) const;

 private:
  Path data_path(const Chunk& chunk) const;
  std::vector<log::Entry> read(const Path& path, const Chunk& chunk,
                               std::span<const Row> rows) const;
  void verify(const Path& path, Draft& draft, size_t batch_bytes) const;
  uint64_t salt_of(const Chunk& chunk) const;

  std::shared_ptr<FileSystem> files_;
  Path directory_;
};

}  // namespace halvard::archive
