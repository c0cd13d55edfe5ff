#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.hpp"

namespace halvard::log {

/// The unit of replication. The log gives no meaning to `head`, `state` or `body`.
struct Entry {
  /// Set by the writer.
  Offset offset;
  /// One past the highest pulse that this or any earlier entry tells about. It never decreases, so
  /// that a reader can seek by pulse.
  Pulse reach;
  /// All readers are served at once when this entry commits. Otherwise, eager ones within 25 ms.
  bool wakes = false;
  /// What every reader gets.
  Bytes head;
  /// All that the next writer needs to carry on after this entry. Readers do not get it.
  Bytes state;
  Bytes body;
  /// Where each block of `body` ends.
  std::vector<uint32_t> block_ends;
  /// Says which blocks each share has, by the rule at `first_block`. Its top 16 bits are the width,
  /// or 0 for all shares.
  uint64_t phase = 0;
  /// Only in an archive. If not 0, this stands for so many entries that were deleted on purpose.
  uint64_t deleted = 0;
  MSGPACK_DEFINE(offset, reach, wakes, head, state, body, block_ends, phase, deleted)

  Offset end() const { return offset + std::max<uint64_t>(deleted, 1); }
};

/// Which part of each body a reader wants.
struct Slice {
  /// Into how many shares the stream is cut.
  uint32_t share_count = 1;
  /// With none, and without `whole`, the reader gets only heads.
  std::vector<Share> shares;
  bool whole = false;
  MSGPACK_DEFINE(share_count, shares, whole)
};

/// A committed entry as a reader gets it.
struct Delivery {
  Offset offset;
  Bytes head;
  /// For each share of the slice, in order, its blocks end to end; or the whole body alone. An
  /// entry without a body has nothing for shares.
  std::vector<Bytes> parts;
  MSGPACK_DEFINE(offset, head, parts)
};

}  // namespace halvard::log
