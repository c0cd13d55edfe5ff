#pragma once

// How an archiver is asked to count pieces that it holds. A link begins with `CountRules`, and then
// carries requests, which are answered in order. A reply stands alone, so whoever asks can give the
// same pieces to another archiver, and add only one of the replies.

#include "runtime/message.hpp"
#include "serve/recount/parallel_count.hpp"

namespace halvard::recount {

struct CountRules {
  static constexpr MessageType kType = 0x0220;
  std::string instrument;
  /// As in `Counter`. An archiver with another description of the instrument counts nothing.
  uint64_t geometry_hash = 0;
  Rules rules;
  MSGPACK_DEFINE(instrument, geometry_hash, rules)
};

struct CountRequest {
  static constexpr MessageType kType = 0x0221;
  /// A link has at most this many unanswered.
  static constexpr size_t kMaxOpen = 2;
  PieceList list;
  MSGPACK_DEFINE(list)
};

/// A `Histogram` without its empty bins.
struct SparseHistogram {
  /// Packed as events are, with a bin's number for the pixel and its count for the time.
  Bytes bins;
  uint64_t outside = 0;
  /// Of the request's source.
  Tallies tallies;
  MSGPACK_DEFINE(bins, outside, tallies)
};

struct CountReply {
  static constexpr MessageType kType = 0x0222;
  /// Why it counted nothing, or empty.
  std::string failure;
  /// The pieces that it lacks, or has with another checksum.
  std::vector<ListedPiece> uncounted;
  Tallies tallies;
  std::vector<SparseHistogram> histograms;
  MSGPACK_DEFINE(failure, uncounted, tallies, histograms)
};

/// Throws `Error` if a count is too large.
CountReply reply_with(const Sums& sums, SourceIndex source);
/// Returns false, and adds nothing, if the reply does not fit the sums.
[[nodiscard]] bool add_reply(const CountReply& reply, SourceIndex source, Sums& sums);

}  // namespace halvard::recount
