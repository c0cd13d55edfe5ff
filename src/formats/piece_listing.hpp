#pragma once

// What a source's stream says about a batch whose events lie in pieces on other hosts.

#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace halvard::pieces {

/// A batch's place among all that a source ever sends. Its stream settles batches in this order.
struct Mark {
  /// Rises with each life of the source.
  uint64_t life = 0;
  uint64_t sequence = 0;

  /// Follows every batch of a life that is over.
  static constexpr Mark end_of(uint64_t life) { return {life, Offset::max().value}; }
  bool ends_life() const { return *this == end_of(life); }
  auto operator<=>(const Mark&) const = default;
  MSGPACK_DEFINE(life, sequence)
};

struct Copy {
  std::string host;
  /// From its receipt, or 0 if that has not come.
  uint64_t signature = 0;
  MSGPACK_DEFINE(host, signature)
};

/// What a source tells ingest of one piece.
struct Stored {
  uint64_t hash = 0;
  uint32_t blocks = 0;
  uint64_t events = 0;
  std::vector<Copy> copies;
  MSGPACK_DEFINE(hash, blocks, events, copies)
};

/// Goes to ingest in place of a batch's blocks.
struct Manifest {
  /// As in `log::Entry`.
  uint64_t phase = 0;
  /// By stripe.
  std::vector<Stored> pieces;
  MSGPACK_DEFINE(phase, pieces)
};

/// One stripe's part of a listed batch: the next `blocks` blocks.
struct Listed {
  uint64_t hash = 0;
  uint32_t blocks = 0;
  /// The log nodes that it was sent to, by number. Two or more had synced it before it was listed.
  std::vector<uint16_t> keepers;
  MSGPACK_DEFINE(hash, blocks, keepers)
};

/// A record's part in the protocol. Every record of a source of events has one.
struct Listing {
  /// The last batch that is settled, which is the record's own if it has pieces.
  /// A life of 0 is one without pieces.
  Mark mark = Mark::end_of(0);
  /// For each stripe, how many pieces have been listed, this record's included. The archive keeps
  /// a stripe as a stream of its own, whose offsets are these numbers.
  std::vector<uint64_t> counts;
  /// With events, as in `log::Entry`. Only with pieces does it have the reach.
  uint64_t phase = 0;
  Pulse reach;
  /// By stripe. None if the record's events are in its own entry.
  std::vector<Listed> pieces;
  MSGPACK_DEFINE(mark, counts, phase, reach, pieces)

  /// The offset in the archive that follows the stripe's last piece so far.
  Offset end(uint32_t stripe) const { return {stripe < counts.size() ? counts[stripe] : 0}; }
  /// That of this record's piece, or `end` if it has none.
  Offset number(uint32_t stripe) const { return end(stripe) - (stripe < pieces.size() ? 1 : 0); }
};

}  // namespace halvard::pieces
