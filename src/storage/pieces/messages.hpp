#pragma once

// The protocol of pieces. A source watches its stream at each of its hosts, and puts each piece at
// one of them, which passes it on to others. Each sends the source a receipt, and the source
// shows ingest two for each piece. Readers fetch the pieces that a committed record lists.

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "formats/piece_listing.hpp"
#include "runtime/message.hpp"
#include "storage/store/whereabouts.hpp"

namespace halvard::pieces {

/// Sources' messages are those from 0x0320, and the cluster's own those from 0x0700.
constexpr bool is_piece_message(MessageType type) {
  return (type >= 0x0320 && type < 0x0340) || type >> 8 == 7;
}

/// Names a piece. No two pieces with different events have the same name.
struct Name {
  std::string stream;
  Mark mark;
  uint32_t stripe = 0;
  /// The checksum of its blocks.
  uint64_t hash = 0;
  bool operator==(const Name&) const = default;
  MSGPACK_DEFINE(stream, mark, stripe, hash)
};

/// All that a host vouches for with a receipt.
struct Label {
  Name name;
  uint32_t blocks = 0;
  uint64_t events = 0;
  bool operator==(const Label&) const = default;
  MSGPACK_DEFINE(name, blocks, events)
};

/// Asks for the receipts of one life's batches from `first` on, those already made included.
struct Watch {
  static constexpr MessageType kType = 0x0320;

  std::string stream;
  Mark first;
  /// The source has no receipt from this host for this batch or any later one.
  uint64_t unsent = 0;
  MSGPACK_DEFINE(stream, first, unsent)
};

struct Put {
  static constexpr MessageType kType = 0x0321;

  Label label;
  /// The hosts to pass it on to.
  std::vector<std::string> others;
  Bytes blocks;
  /// Its source is working off a backlog that needs the disks, so background work should give way.
  bool backlog = false;
  /// Further hosts to pass it on to, whose nodes would otherwise fetch it.
  std::vector<std::string> readers;
  MSGPACK_DEFINE(label, others, blocks, backlog, readers)
};

struct Receipt {
  static constexpr MessageType kType = 0x0322;

  uint64_t sequence = 0;
  uint32_t stripe = 0;
  /// The host's signature on the label, made once it has synced the piece. 0 if it refuses it.
  uint64_t signature = 0;
  MSGPACK_DEFINE(sequence, stripe, signature)
};

/// From a host, when a link opens, and then now and again for as long as bytes come on it.
struct Alive {
  static constexpr MessageType kType = 0x0323;
  MSGPACK_DEFINE()
};

/// A host could not pass a piece on to these, since it has no link to them or they are far behind.
struct NotPassedOn {
  static constexpr MessageType kType = 0x0324;

  uint64_t sequence = 0;
  uint32_t stripe = 0;
  std::vector<std::string> hosts;
  MSGPACK_DEFINE(sequence, stripe, hosts)
};

/// From a source to a host that is late with its receipts, and straight back. The pieces may never
/// have reached the host.
struct Echo {
  static constexpr MessageType kType = 0x0325;

  uint64_t sequence = 0;
  MSGPACK_DEFINE(sequence)
};

/// The first message on a link that has no `Watch`.
struct Greet {
  static constexpr MessageType kType = 0x0701;
  MSGPACK_DEFINE()
};

/// The blocks from `begin` up to, but not including, `end`.
struct BlockRange {
  uint32_t begin = 0;
  uint32_t end = 0;
  MSGPACK_DEFINE(begin, end)
};

/// A fetch that `shares_disk` waits for the piece's sync, until this long after the piece came. To
/// send the bytes instead would have a disk that is already slow write them twice.
inline constexpr std::chrono::seconds kSyncAwaited{1};

struct Fetch {
  static constexpr MessageType kType = 0x0702;

  uint64_t id = 0;
  Name name;
  /// In rising order, and counted from the piece's first block.
  std::vector<BlockRange> ranges;
  /// As in `Listing`. An archiver goes by this.
  Offset number;
  /// Only archiving frees a log node's disk, so its reads wait for no others.
  bool to_archive = false;
  /// From an archiver that can read the log node's files, and so need only be told where to look.
  bool shares_disk = false;
  MSGPACK_DEFINE(id, name, ranges, number, to_archive, shares_disk)
};

enum class Lack : uint8_t {
  kAbsent,
  /// An archiver that is still checking or filling its copy.
  kUnsure,
  kDeleted,
  /// An operator has said that no host which is not known has it.
  kWrittenOff,
};

struct Fetched {
  static constexpr MessageType kType = 0x0703;

  uint64_t id = 0;
  /// One for each range, or none if the host lacks the piece.
  std::vector<Bytes> parts;
  Lack lack = Lack::kAbsent;
  /// The host is taking in a backlog, and has room to keep it for now.
  bool busy = false;
  /// In place of `parts`. The reader checks that it is the piece that it wants.
  std::optional<store::Whereabouts> where;
  MSGPACK_DEFINE(id, parts, lack, busy, where)
};

/// Tells the first `count` records of a source's stream from those of another history.
struct RecordsRead {
  Offset count;
  /// Of the last of them.
  int64_t received_ns = 0;
  auto operator<=>(const RecordsRead&) const = default;
  MSGPACK_DEFINE(count, received_ns)
};

/// How far one stripe has left the log nodes' care. Each part only rises, and stays true.
struct Release {
  /// Each piece up to this batch is in two archives, or will never be listed.
  Mark through;
  /// The same, as an offset in the archive.
  Offset end;
  /// The source's stream has settled its batches up to this one.
  Mark settled;
  /// The other parts follow from these records, and mean nothing for a stream that lacks them.
  RecordsRead records;
  bool operator==(const Release&) const = default;
  MSGPACK_DEFINE(through, end, settled, records)

  void raise(const Release& other) {
    *this = {std::max(through, other.through), std::max(end, other.end),
             std::max(settled, other.settled), std::max(records, other.records)};
  }
};

/// How far an archiver has got with one stripe just now.
struct Progress {
  /// It has read so many of the source's records.
  Offset records;
  /// As `Release::through`, but without the wait that keeps pieces at hand for replays.
  Mark secured;
  /// The archivers that take the stripe's new pieces, as it sees it.
  std::vector<std::string> takers;
  MSGPACK_DEFINE(records, secured, takers)
};

/// A log node tells an archiver what it knows of some stripes, and is answered in kind for those
/// that the archiver follows.
struct Releases {
  static constexpr MessageType kType = 0x0704;

  std::map<std::string, Release> stripes;
  /// From a log node that is short of room.
  bool full = false;
  /// From an archiver, for each of the stripes.
  std::map<std::string, Progress> progress;
  /// From a log node: the stripes for which it finds no two archivers. The receiver is to take
  /// part.
  std::vector<std::string> calls;
  MSGPACK_DEFINE(stripes, full, progress, calls)
};

}  // namespace halvard::pieces

MSGPACK_ADD_ENUM(halvard::pieces::Lack)
