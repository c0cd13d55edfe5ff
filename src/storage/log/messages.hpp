#pragma once

// The log's protocol. A client names each of its writers, readers and repairs by an `id`, which the
// replies repeat. Links keep messages in order, and the protocol relies on that.

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/time.hpp"
#include "storage/log/chain.hpp"
#include "storage/store/store.hpp"

namespace halvard::log {

/// Sending this much ahead of the window's close is worth waking a lazy reader of shares for.
inline constexpr size_t kMaxPiledBytes = size_t{192} << 10;

/// How long a paced reader's entries wait, so that all the streams on its link share one wake-up.
/// An archiver syncs only once a second.
inline constexpr Duration kReadersPace = 250ms;

constexpr bool is_log_message(MessageType type) {
  return type >> 8 == 1;
}

struct Ping {
  static constexpr MessageType kType = 0x0100;
  MSGPACK_DEFINE()
};

struct Pong {
  static constexpr MessageType kType = 0x0101;
  uint64_t boot = 0;
  /// Whether more than the reserve is free.
  bool room = true;
  /// A write has failed, so this boot takes no more.
  bool failed = false;
  bool operator==(const Pong&) const = default;
  MSGPACK_DEFINE(boot, room, failed)
};

// Writing. A writer's id is the `owner` of its chain.

/// A writer's word to a node that has restarted: of the node's boots, it last used `boot`, which it
/// has sent no entry from `from` on, and never will. From there the present boot answers for both.
struct Succession {
  uint64_t writer = 0;
  uint64_t boot = 0;
  Offset from;
  MSGPACK_DEFINE(writer, boot, from)
};

/// Tells a log node of a view.
struct Learn {
  static constexpr MessageType kType = 0x0110;
  View view;
  /// The writer that sends it, which wants `Described` when it is replaced. 0 from a log node.
  uint64_t id = 0;
  std::optional<Succession> succession;
  MSGPACK_DEFINE(view, id, succession)
};

/// Consecutive entries of one stream. Each run is accepted or refused by itself.
struct Run {
  uint64_t id = 0;
  store::SegmentId segment;
  uint64_t boot = 0;
  std::vector<Entry> entries;
  /// Both as in `Commit`, or 0 if the node has been told.
  Offset committed;
  Offset woken;
  MSGPACK_DEFINE(id, segment, boot, entries, committed, woken)
};

/// What a process's writers have for a log node in one `Round`.
struct Append {
  static constexpr MessageType kType = 0x0111;
  std::vector<Run> runs;
  MSGPACK_DEFINE(runs)
};

/// Answers a `Run`, or a part of it, and `Copy`.
struct Stored {
  static constexpr MessageType kType = 0x0112;
  uint64_t id = 0;
  Offset offset;
  bool synced = false;
  bool room = true;
  /// A late answer to recovery's copy must not pass for one about the new writer's entry.
  Epoch epoch;
  /// It is about so many entries from `offset` on.
  uint32_t count = 1;
  MSGPACK_DEFINE(id, offset, synced, room, epoch, count)

  Offset end() const { return offset + count; }
};

struct Commit {
  static constexpr MessageType kType = 0x0113;
  store::SegmentId segment;
  Offset end;
  /// One past the last committed entry that wakes lazy readers.
  Offset woken;
  /// It waited in vain for an entry to travel with. Lazy readers wait that much less.
  bool held = false;
  MSGPACK_DEFINE(segment, end, woken, held)
};

// Taking over and repairing.

struct Describe {
  static constexpr MessageType kType = 0x0120;
  uint64_t id = 0;
  std::string stream;
  MSGPACK_DEFINE(id, stream)
};

/// Answers `Describe`, and tells a writer that it has been replaced.
struct Described {
  static constexpr MessageType kType = 0x0121;
  uint64_t id = 0;
  View view;
  MSGPACK_DEFINE(id, view)
};

/// After this the node acknowledges nothing to a writer older than the view's claim. A survey
/// sends a view that some node already has, for the sake of the answer.
struct Fence {
  static constexpr MessageType kType = 0x0122;
  uint64_t id = 0;
  View view;
  MSGPACK_DEFINE(id, view)
};

/// Answers `Fence`, about the open segment.
struct Holdings {
  static constexpr MessageType kType = 0x0123;
  uint64_t id = 0;
  View view;
  uint64_t boot = 0;
  std::vector<store::OffsetRange> held;
  /// What this boot acknowledged, held or not, from the view's commit point on.
  std::vector<store::OffsetRange> acknowledged;
  /// The stream's highest epoch on its disk when it started. The view that it saved may be older.
  Epoch found;
  /// During a takeover, its newest entry without the body, if that is at hand. It saves a `Fetch`.
  std::optional<Entry> last;
  /// No earlier boot of the node can have known a newer chain than the view's.
  bool forgot_no_chain = false;
  /// The latest that this boot was told.
  std::optional<Succession> succession;
  MSGPACK_DEFINE(id, view, boot, held, acknowledged, found, last, forgot_no_chain, succession)
};

struct Fetch {
  static constexpr MessageType kType = 0x0124;
  uint64_t id = 0;
  store::SegmentId segment;
  store::OffsetRange range;
  bool with_bodies = true;
  MSGPACK_DEFINE(id, segment, range, with_bodies)
};

struct Fetched {
  static constexpr MessageType kType = 0x0125;
  uint64_t id = 0;
  store::SegmentId segment;
  Offset from;
  /// Consecutive from `from`, and perhaps fewer than were asked for. Empty if it has none.
  std::vector<Entry> entries;
  MSGPACK_DEFINE(id, segment, from, entries)
};

/// Recovery's copy of an entry. Any boot takes it, since an epoch has one entry for each offset.
struct Copy {
  static constexpr MessageType kType = 0x0126;
  uint64_t id = 0;
  store::SegmentId segment;
  Entry entry;
  MSGPACK_DEFINE(id, segment, entry)
};

/// An archiver lets the node trim the entries before `end`. `Described` answers it.
struct Release {
  static constexpr MessageType kType = 0x0128;
  uint64_t id = 0;
  std::string stream;
  Offset end;
  MSGPACK_DEFINE(id, stream, end)
};

// Reading. A reader subscribes at its stream's nodes: one serves it, and the others send notices,
// or copies of small entries. Each says what it has synced, so the reader need not wait for the
// writer's word.

/// A member's word that it has acknowledged every entry from its commit point up to `end`. What two
/// members of one quorum say so of is committed. model/log.pml checks that.
struct Synced {
  /// Of the open segment.
  Epoch epoch;
  /// The `name_of` the chain's newest quorum, or 0 from a node that is not in it.
  uint64_t quorum = 0;
  Offset end;
  MSGPACK_DEFINE(epoch, quorum, end)
};

/// Replaces any earlier subscription with this id.
struct Subscribe {
  static constexpr MessageType kType = 0x0130;
  uint64_t id = 0;
  std::string stream;
  bool lazy = false;
  /// 0 asks only for notices. Any other number asks for entries, and is repeated in the replies.
  uint64_t turn = 0;
  Offset from;
  /// If present, it decides where to start, and no entry before `from` passes it.
  std::optional<Pulse> seek;
  Slice slice;
  /// Asks for whole `Entry`s in place of `Delivery`s.
  bool verbatim = false;
  /// No frame waits for it. It gets only entries that are known to be committed, and few notices.
  bool background = false;
  /// With turn 0, asks for new entries in place of notices, if they are small.
  bool copies = false;
  /// It gets new entries at `kReadersPace`.
  bool paced = false;
  /// It is an archiver on the node's disk, and wants to know where the entries lie.
  bool shares_disk = false;
  MSGPACK_DEFINE(id, stream, lazy, turn, from, seek, slice, verbatim, background, copies, paced,
                 shares_disk)
};

struct Unsubscribe {
  static constexpr MessageType kType = 0x0131;
  uint64_t id = 0;
  MSGPACK_DEFINE(id)
};

/// The entries before `end` are committed, and this node would have sent them by now.
struct Notice {
  static constexpr MessageType kType = 0x0132;
  uint64_t id = 0;
  Offset end;
  /// Whether the writer sends to this node.
  bool member = false;
  /// Announces a batch that will take a while, so that this is not mistaken for a fault.
  uint64_t coming_bytes = 0;
  /// Every node that the stream's chain names. Empty if that has not changed.
  std::vector<Address> nodes;
  Synced synced;
  MSGPACK_DEFINE(id, end, member, coming_bytes, nodes, synced)
};

struct Batch {
  static constexpr MessageType kType = 0x0133;
  uint64_t id = 0;
  uint64_t turn = 0;
  /// One of the two is empty.
  std::vector<Delivery> deliveries;
  std::vector<Entry> entries;
  /// As in `Notice`. Any entries from here on are those of `synced.epoch`, and may never commit.
  Offset end;
  /// The reader answers with `Credit` once it has consumed this batch.
  bool wants_credit = false;
  Synced synced;
  /// For `shares_disk`: those of `entries` that are in a file of their stream alone.
  std::map<Offset, store::Whereabouts> whereabouts;
  MSGPACK_DEFINE(id, turn, deliveries, entries, end, wants_credit, synced, whereabouts)
};

struct Credit {
  static constexpr MessageType kType = 0x0134;
  uint64_t id = 0;
  uint64_t turn = 0;
  MSGPACK_DEFINE(id, turn)
};

/// Asks the node to end this turn, with `Missing`, which follows all that it has sent.
struct Stop {
  static constexpr MessageType kType = 0x0136;
  uint64_t id = 0;
  uint64_t turn = 0;
  MSGPACK_DEFINE(id, turn)
};

enum class Lack : uint8_t {
  /// A log node has a hole there, or an archive is still getting entries.
  kForNow,
  /// An archive ends before it.
  kNotReached,
  /// A log node has trimmed it, or an archive has gone on without it.
  kForGood,
  /// An archive knows that it was deleted on purpose.
  kDeleted,
};

/// The next entry is not here. The subscription goes on with notices only.
struct Missing {
  static constexpr MessageType kType = 0x0135;
  uint64_t id = 0;
  uint64_t turn = 0;
  /// Which entry. Nothing if it is the place of the pulse that was sought.
  std::optional<Offset> offset;
  Lack lack = Lack::kForNow;
  /// No entry before this passes the pulse that was sought.
  Offset seek_floor;
  /// With `offset`: where the stretch ends of which `lack` is true, and its reach if it is deleted.
  Offset until;
  Pulse reach;
  MSGPACK_DEFINE(id, turn, offset, lack, seek_floor, until, reach)
};

using Reply = std::variant<Stored, Described, Holdings, Fetched, Notice, Batch, Missing>;

}  // namespace halvard::log

MSGPACK_ADD_ENUM(halvard::log::Lack)
