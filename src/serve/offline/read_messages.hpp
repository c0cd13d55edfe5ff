#pragma once

// How another host reads an archiver's entries. A link begins with a `SurveyRequest`, and its
// requests are answered in order. The archiver answers from its own index, so only the entries that
// are wanted cross the network.

#include "cluster/access/descriptions.hpp"
#include "runtime/message.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::offline {

/// A link has at most this many requests unanswered.
inline constexpr size_t kMaxOpenReads = 8;

struct SurveyRequest {
  static constexpr MessageType kType = 0x0223;
  std::string instrument;
  MSGPACK_DEFINE(instrument)
};

struct ArchiveSummary {
  static constexpr MessageType kType = 0x0224;
  /// Of the instrument's streams that it has files for, or is to have.
  std::map<std::string, log::Ranges> held;
  std::vector<archive::Deletion> deletions;
  /// As in `archive::Deletions`.
  std::vector<uint64_t> late_batches;
  MSGPACK_DEFINE(held, deletions, late_batches)
};

/// With `kDigest`, entries come as `digest` leaves them.
enum class Detail : uint8_t { kWhole, kDigest };

/// What stands for a body that is not empty.
struct BodyDigest {
  Offset offset;
  uint64_t hash = 0;
  MSGPACK_DEFINE(offset, hash)
};

/// Leaves the heads, and puts checksums in place of the states and bodies.
void digest(std::span<log::Entry> entries);

struct ReadRequest {
  static constexpr MessageType kType = 0x0225;
  static constexpr size_t kMaxBytes = size_t{4} << 20;

  std::string stream;
  /// As in `StreamFiles::read`.
  store::OffsetRange offsets;
  bool digests = false;
  /// Either asks for an offset instead: as in `StreamFiles::last_within`, or of a run's totals.
  std::optional<Pulse> last_within;
  std::optional<RunId> totals_of;
  /// Asks for the instrument's first description instead.
  bool description = false;
  MSGPACK_DEFINE(stream, offsets, digests, last_within, totals_of, description)
};

/// It is empty if the archiver lacks what was asked for, or cannot read it.
struct ReadReply {
  static constexpr MessageType kType = 0x0226;
  std::vector<log::Entry> entries;
  std::optional<Offset> offset;
  std::optional<cluster::DescriptionFiles> description;
  MSGPACK_DEFINE(entries, offset, description)
};

/// Where an archive says that the frame stream has a run's totals, or 0 if its mark is damaged.
/// Blocks, and throws `std::system_error`.
std::optional<Offset> marked_totals(store::FileSystem& files, const store::Path& archive,
                                    const std::string& instrument, RunId run);

}  // namespace halvard::offline
