#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "storage/log/chain.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::log {

/// What a log node or an archiver has of one stream, by the stream's own offsets.
struct Replica {
  struct Recent {
    Entry entry;
    bool synced = false;
  };

  View view;
  /// Only in an archive: the log has let go of entries past its end, so it cannot follow on.
  bool is_left_behind = false;
  /// What this boot has acknowledged to the writer of `acknowledged_epoch`.
  Ranges acknowledged;
  Epoch acknowledged_epoch;
  /// Lazy readers get the entries before this, which is never past `synced_end`.
  Offset released;
  /// Of all the bodies that have come, which tells a subscription how much has piled up.
  uint64_t received_bytes = 0;
  /// One past the last entry that a writer has sent, and until when more is expected of it.
  Offset appended_end;
  Instant fed_until;
  /// As in `Synced`.
  uint64_t quorum = 0;
  /// The nodes that the chain names, and how often they, `quorum` or the epoch have changed.
  std::vector<Address> nodes;
  uint64_t moves = 0;
  /// The entries on their way to disk, which may commit on the other two nodes first, and those
  /// from the last release on. Readers that keep up are served from here, without asking the store.
  std::map<std::pair<Epoch, Offset>, Recent> recent;

  /// Whether the writer sends to this node.
  bool member() const { return quorum != 0; }
  /// The entries from here on are on their way from the writer, though the others may have
  /// committed them. To get them elsewhere would bring them twice through a port that is already
  /// too slow.
  Offset coming_from(Instant now) const {
    return member() && now < fed_until ? appended_end : Offset::max();
  }
  /// The commit point, and on from there as far as this member has acknowledged without a gap.
  Offset synced_end() const;
  /// One past the last synced entry that wakes, or `released` if that is further.
  Offset woken_end() const;
  /// Null unless the stream's entry at `offset` is in `recent`.
  const Entry* find_recent(Offset offset) const;
  bool unsynced(Epoch epoch, Offset offset) const;
  /// The store has finished with an entry, well or badly.
  void note_written(Epoch epoch, Offset offset, bool synced);
  void release(Offset end);
  /// Where a store would keep the entry at `offset`. Nothing if it has left the chain.
  std::optional<store::SegmentId> segment_at(Offset offset) const;
  /// Extends `entries`, which begin at `range.begin`, by about `max_bytes` of recent ones.
  void add_recent(store::OffsetRange range, Epoch epoch, size_t max_bytes,
                  std::vector<Entry>& entries) const;
  /// The first committed entry in `store` that passes `pulse`, or else the commit point.
  Offset first_held_past(const store::Store& store, Pulse pulse) const;
  /// How far the entries in `store` show that none of the stream's passes `pulse`.
  Offset seek_floor(const store::Store& store, Pulse pulse) const;
  /// Where to start reading for `pulse`, as in `ReadOptions`. Nothing if a hole hides the place.
  /// `floor` is another node's `seek_floor`: the entry before the place may lie only there.
  std::optional<Offset> seek(const store::Store& store, Pulse pulse, Offset floor) const;
  /// The committed entries that belong on `node` and that `store` lacks, up to `end`.
  Ranges holes(const store::Store& store, const Address& node, Offset end) const;
};

}  // namespace halvard::log
