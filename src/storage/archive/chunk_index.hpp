#pragma once

#include <set>

#include "storage/archive/chunk.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::archive {

/// Consecutive offsets that one chunk holds. Usually that is the whole chunk.
struct Extent {
  OffsetRange offsets;
  Chunk chunk;
};

/// Which chunk holds each offset of a stream. It does no I/O.
class ChunkIndex {
 public:
  /// Notes a new or longer chunk, which holds `offsets` wherever no higher number does. Returns the
  /// chunks that are left with nothing, and forgets them.
  [[nodiscard]] std::vector<Chunk> add(const Chunk& chunk, OffsetRange offsets);
  /// They are held no longer.
  void drop(OffsetRange offsets);
  /// Forgets a chunk if it holds nothing, and returns whether it did.
  bool forget_if_unused(const Chunk& chunk);

  const log::Ranges& held() const { return held_; }
  uint64_t bytes() const { return bytes_; }
  const std::map<Chunk::Key, Chunk>& chunks() const { return chunks_; }
  /// The first that ends after `offset`.
  std::optional<Extent> extent_from(Offset offset) const;
  /// Whether another chunk has any of its offsets, held or not.
  bool is_overlapped(const Chunk& chunk) const;
  /// The last chunk whose first entry's reach does not pass `pulse`, or else the first chunk.
  std::optional<Chunk> chunk_for(Pulse pulse) const;

 private:
  struct Part {
    Offset begin;
    Chunk::Key chunk;
  };

  std::vector<Extent> extents_in(OffsetRange offsets) const;
  void cut_out(OffsetRange offsets);

  std::map<Chunk::Key, Chunk> chunks_;
  /// By their ends.
  std::map<Offset, Part> parts_;
  /// The chunks of which some entries have been dropped, and are not held again yet.
  std::set<Chunk::Key> with_holes_;
  log::Ranges held_;
  uint64_t bytes_ = 0;
};

}  // namespace halvard::archive
