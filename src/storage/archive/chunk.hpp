#pragma once

// A chunk is a file of consecutive entries of one stream. A finished chunk has a table of its
// entries' places beside it, whose name says where the chunk ends, so that a listing alone tells
// what an archive holds. A chunk is appended to, or written again without its padding or some
// events. It then keeps its name, so that a backup that has listed it still finds it, and changes
// its size, so that neither version passes with the other's table. A record holds one entry, or a
// run of small ones that are compressed together.
//
// A chunk may have taken over a log node's file of pieces. The records of entries whose bodies are
// in that file only say where. Those bodies never move, so any version of the chunk finds the ones
// that are kept in any version of that file.

#include "storage/archive/compression.hpp"
#include "storage/archive/origin.hpp"
#include "storage/archive/taken_file.hpp"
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
  /// How much of its `TakenFile` its bodies take, and where the last of them ends, in whole blocks.
  uint64_t taken_bytes = 0;
  uint64_t taken_end = 0;

  uint64_t all_bytes() const { return bytes + taken_bytes; }
  using Key = std::pair<Offset, uint64_t>;
  Key key() const { return {offsets.begin, number}; }
};

/// Where an entry lies in its chunk.
struct Row : store::Place {
  /// As in `log::Entry`.
  uint64_t deleted = 0;
  /// Its own size, if it is compressed in one record with its neighbours.
  uint32_t plain_length = 0;
  BodyPlace body;
  MSGPACK_DEFINE(offset, reach, position, length, deleted, plain_length, body)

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
  /// The log node's name for the file that it has taken over, if any.
  Path taken;
  /// Each is padded to a block, and compressed by itself.
  size_t batches = 0;
  Effort effort = Effort::kQuick;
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
    /// The finished ones whose `TakenFile` goes on past their bodies.
    std::vector<Chunk::Key> with_tails;
  };
  /// With `measure`, a table counts only if its chunk has the size that it says. Otherwise, only if
  /// the chunk has no other.
  Listing list(bool measure) const;

  /// Finds the intact entries of a chunk, and if there are any, fills in the rest of `chunk`.
  Table scan(Chunk& chunk) const;
  std::optional<Table> load_table(const Chunk& chunk) const;
  /// Stops before the first entry that is damaged.
  std::vector<log::Entry> read(const Chunk& chunk, std::span<const Row> rows) const;

  /// It takes `logs_file` over, if that is given and it can.
  Draft begin(const log::Entry& first, uint64_t number, const Path& logs_file) const;
  /// Writes the first few of `entries`, and takes them off.
  void append(Draft& draft, std::span<const log::Entry>& entries, size_t max_bytes, size_t max_rows,
              const Origins& origins) const;
  /// Syncs the draft, and reads its new entries back.
  void verify(Draft& draft, size_t batch_bytes) const;
  /// Puts a file of `entries` in place of a finished chunk's, and describes that in `chunk`. It
  /// then has no table, and needs `finish_rewriting`. A crash leaves the old file or the new one.
  /// `old` has the rows of those that were read from it. A body that is unchanged stays where it
  /// is.
  Table rewrite(Chunk& chunk, const Table& old, std::span<const log::Entry> entries,
                size_t batch_bytes) const;
  /// Makes the new file durable, and only then gives up the bodies that it does without.
  void finish_rewriting(const Chunk& chunk) const;
  Path taken_path(const Chunk& chunk) const;
  /// As `TakenFile::cut_at`, for a chunk that gets no more entries.
  [[nodiscard]] bool cut_tail(const Chunk& chunk) const {
    return taken_file(chunk).cut_at(chunk.taken_end);
  }
  /// Removes what a crash has left of a `rewrite`.
  void remove_leftovers() const;
  /// Nothing if it cannot be opened.
  std::optional<uint64_t> size_of(const Chunk& chunk) const;
  /// Whether its own file can be opened, and any that it has taken over.
  bool has_files(const Chunk& chunk) const {
    return size_of(chunk) && (chunk.taken_end == 0 || taken_file(chunk).size());
  }
  void sync(const Chunk& chunk) const;
  void save_table(const Chunk& chunk, const Table& table) const;
  void remove_table(const Chunk& chunk) const;
  void remove(const Chunk& chunk) const;
  void move(const Chunk& chunk, const Path& directory) const;

 private:
  Path data_path(const Chunk& chunk) const;
  TakenFile taken_file(const Chunk& chunk) const { return {*files_, taken_path(chunk)}; }
  void drop_rows_without_bodies(const Chunk& chunk, Table& table, size_t& bad_blocks) const;
  /// Without the bodies that are in its `TakenFile`.
  std::vector<log::Entry> read(const Path& path, const Chunk& chunk,
                               std::span<const Row> rows) const;
  void verify(const Path& path, Draft& draft, size_t batch_bytes) const;
  uint64_t salt_of(const Chunk& chunk) const;

  std::shared_ptr<FileSystem> files_;
  Path directory_;
};

}  // namespace halvard::archive
