#pragma once

// What etcd records about a stream, and what the log nodes pass around.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/env.hpp"

namespace halvard::log {

inline constexpr size_t kCopies = 3;
inline constexpr size_t kSyncsToCommit = 2;
inline constexpr size_t kPastTerms = 32;
inline constexpr std::string_view kChainPrefix = "log/";

/// One boot of a log node. Only that boot remembers what it acknowledged and what it fenced.
struct Member {
  Address address;
  uint64_t boot = 0;
  auto operator<=>(const Member&) const = default;
  MSGPACK_DEFINE(address, boot)
};

/// Two or three members, any two of which can commit an entry.
using Quorum = std::vector<Member>;

/// A number that only equal quorums share, since boots are random.
uint64_t name_of(const Quorum& quorum);

/// The entries from `begin` to the next segment's `begin`. Stores keep them under `epoch`, which
/// names their writer, so a store's entries outside this range are not part of the stream.
struct Segment {
  Epoch epoch;
  Offset begin;
  /// Where its copies belong.
  std::vector<Address> nodes;
  /// The chain's `owner` in that epoch, or 0 if unknown. It tells apart two histories that have
  /// come to the same epoch.
  uint64_t writer = 0;
  bool operator==(const Segment&) const = default;
  MSGPACK_DEFINE(epoch, begin, nodes, writer)
};

/// An operator's order to recover the open segment of `epoch` without what `node` may know.
struct RecoveryOrder {
  Epoch epoch;
  Address node;
  std::string given_by;
  std::string reason;
  int64_t time_ns = 0;
  MSGPACK_DEFINE(epoch, node, given_by, reason, time_ns)
};

struct Chain {
  std::string stream;
  /// Counts changes. 0 means that nothing is known of the stream.
  uint64_t version = 0;
  /// The latest takeover, and its writer's random name.
  Epoch claimed;
  uint64_t owner = 0;
  /// All but the last are sealed. Those that the archive holds are dropped.
  std::vector<Segment> segments;
  /// Every entry before this is committed.
  Offset settled;
  /// Any commit from `settled` on is by one of these.
  std::vector<Quorum> quorums;
  /// As in `View`, which is told sooner.
  Offset archived;
  std::vector<RecoveryOrder> orders;
  /// What came just before `segments`: one for each of the last `kPastTerms` epochs, with no nodes.
  /// They tell an old disk from one of another history.
  std::vector<Segment> past;
  MSGPACK_DEFINE(stream, version, claimed, owner, segments, settled, quorums, archived, orders,
                 past)

  bool newer_than(const Chain& other) const;
  Epoch open_epoch() const { return segments.empty() ? Epoch{} : segments.back().epoch; }
  bool recovering() const { return claimed > open_epoch(); }
  /// Whether some boot of that node is in a quorum.
  bool lists(const Address& node) const;
  /// The nodes of all segments and quorums, in order.
  std::vector<Address> nodes() const;
  /// Null if that part of the chain has been dropped.
  const Segment* segment_at(Offset offset) const;
  /// `Offset::max()` for the open segment.
  Offset end_of(const Segment& segment) const;

  /// Seals the open segment where `next` begins.
  void extend(Segment next);
  void set_archived(Offset end);
};

/// A chain, and how far the stream is known to be committed. The two travel together, because a
/// commit point means nothing beside an older chain.
struct View {
  Chain chain;
  Offset committed;
  /// The archives durably hold every entry before this.
  Offset archived;
  MSGPACK_DEFINE(chain, committed, archived)

  /// The log nodes keep the last archived entry, so that a takeover needs no archiver.
  Offset kept_from() const;

  /// Takes what is newer in `other`, and returns whether the chain changed. A chain whose
  /// segments are out of order is ignored.
  bool merge(const View& other);
};

/// The etcd key of a stream's chain, and the key of a log node's note of its view.
std::string chain_key(std::string_view stream);

/// The stored form, with a format number and a checksum.
Bytes store_view(const View& view);
[[nodiscard]] std::optional<View> load_view(const Bytes& stored);

/// The intact views among a log node's notes, by stream. They trail the truth by under a second.
std::map<std::string, View> saved_views(const std::map<std::string, Bytes>& notes);

}  // namespace halvard::log
