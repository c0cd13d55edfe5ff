#pragma once

// What archivers tell each other, and how an operator has them delete.

#include "runtime/env.hpp"
#include "storage/archive/deletions.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::archive {

/// How much more of a stream an archiver can take.
enum class Room : uint8_t { kPlenty, kLittle, kNone };

/// How full an archive is.
struct Fill {
  uint64_t used_bytes = 0;
  uint64_t size_bytes = 0;
  MSGPACK_DEFINE(used_bytes, size_bytes)

  Fill with(uint64_t bytes) const { return {used_bytes + bytes, size_bytes}; }
  double part() const {
    return size_bytes == 0 ? 1 : static_cast<double>(used_bytes) / static_cast<double>(size_bytes);
  }
};

/// Sent each second and after each change, to `Partners::audience`. An archiver that has no part in
/// the stream only answers, with its room, fill and soundness.
struct Holding {
  static constexpr MessageType kType = 0x0212;
  Address from;
  std::string stream;
  /// Durable, and of the log's own history.
  log::Ranges held;
  /// Its place in the stream's order, as it sees that. Nothing if it has no part in the stream.
  std::optional<size_t> rank;
  /// False while it cannot take new entries as fast as they come, other than for lack of room.
  bool working = false;
  /// The digest of the instrument's deletions, once it is known to have the log's own history.
  std::optional<uint64_t> deletions;
  /// The entries before this have left the log, so only an archive can have them.
  Offset released;
  /// Only for an operator.
  log::Ranges written_off;
  /// It has entries that it has yet to compare with the log's, and may then show more.
  bool checking = false;
  /// Until it has heard from the log, `released` is 0.
  bool knows_log = false;
  /// Its disk fails or stalls. What it holds may still be asked for, but counts as no copy.
  bool unsound = false;
  Room room = Room::kPlenty;
  /// Those that take new entries, as it sees it.
  std::vector<Address> takers;
  /// The receiver is to take part in the stream.
  bool calls = false;
  /// It has entries that it does not show, as they may be another history's.
  bool hides = false;
  /// Its roster lacks this stripe, and so `released` is only a guess.
  bool unplanned = false;
  /// The length of the stream's `Terms` and whether it is an heir, as it sees those. With `rank`
  /// they give its `Precedence`. Nothing while nobody may count on that.
  std::optional<uint64_t> term_entries;
  bool heir = false;
  Fill fill;
  /// It sees to further copies of the closed entries that it holds, so no taker need.
  bool mends = false;
  /// The receiver is to copy these.
  log::Ranges hands;
  /// It has been handed entries of some stream, and is copying them.
  bool inherits = false;
  /// The others that it knows to hold entries. Nothing unless all such have had the time to tell
  /// it.
  std::optional<std::vector<Address>> holders;
  /// As in `EmptyHeir`.
  bool wants_receipt = false;
  bool is_receipt = false;
  /// For an operator, while pieces wait for a keeper that it does not know, or are being given up:
  /// how many log nodes it knows.
  std::optional<size_t> known_logs;
  MSGPACK_DEFINE(from, stream, held, rank, working, deletions, released, written_off, checking,
                 knows_log, unsound, room, takers, calls, hides, unplanned, term_entries, heir,
                 fill, mends, hands, inherits, holders, wants_receipt, is_receipt, known_logs)
};

/// Answers a `Holding` with another digest.
struct KnownDeletions {
  static constexpr MessageType kType = 0x0213;
  std::string instrument;
  std::vector<Deletion> all;
  MSGPACK_DEFINE(instrument, all)
};

/// An operator asks for the `Holding` of each of an instrument's streams.
struct HoldingsRequest {
  static constexpr MessageType kType = 0x0216;
  std::string instrument;
  /// The operator says that there are only so many log nodes, and that any others which records
  /// name are lost for good.
  std::optional<size_t> only_logs;
  MSGPACK_DEFINE(instrument, only_logs)
};

struct HoldingsReply {
  static constexpr MessageType kType = 0x0217;
  std::vector<Holding> holdings;
  MSGPACK_DEFINE(holdings)
};

/// An operator sends it again and again, to learn how far it has got.
struct DeleteRequest {
  static constexpr MessageType kType = 0x0214;
  std::string instrument;
  std::vector<Deletion> deletions;
  MSGPACK_DEFINE(instrument, deletions)
};

struct DeleteReply {
  static constexpr MessageType kType = 0x0215;
  /// Whether it has carried out all the deletions that it knows, and has them on its disk.
  bool done = false;
  /// By all of the instrument's deletions since the process started.
  uint64_t freed_bytes = 0;
  /// Why it is not getting on, if it is not. It keeps trying.
  std::string failure;
  /// Whether it is too full to take events that no other takes in its place.
  bool full = false;
  /// The instrument's streams whose new entries it takes.
  std::vector<std::string> taken;
  MSGPACK_DEFINE(done, freed_bytes, failure, full, taken)
};

}  // namespace halvard::archive

MSGPACK_ADD_ENUM(halvard::archive::Room)
