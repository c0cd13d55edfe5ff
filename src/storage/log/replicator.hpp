#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/log/peers.hpp"

namespace halvard::log {

/// A live writer's entries on their way to a quorum. It keeps an entry only until that commits: a
/// member that is too far behind by then never gets it, and repairs the hole from its peers.
class Replicator {
 public:
  Replicator(Peers& peers, uint64_t owner, store::SegmentId segment, Offset next);

  /// From now on only `quorum` commits. The chain lists it, and its members know that chain.
  void use(const Quorum& quorum);
  const Quorum& quorum() const { return quorum_; }

  Offset append(Entry entry);
  /// Returns whether the commit point moved.
  [[nodiscard]] bool on_stored(const Peer& peer, const Stored& stored);
  void on_link_change(const Peer& peer);
  /// What to tell `peer` if it has restarted since it was last a member. It binds this writer.
  std::optional<Succession> succession_at(const Peer& peer);
  /// Call it every `kLazyHold`. It offers refused and withheld entries again.
  void tick();

  Offset committed() const { return committed_; }
  Offset next() const { return committed_ + uncommitted_.size(); }
  /// How far some member has synced without a gap.
  Offset synced_once() const;
  /// The members that have not synced the first uncommitted entry.
  std::vector<Address> lacking_next() const;
  /// The members that have been silent for longer than this, while the others commit without them.
  std::vector<Address> silent_for(Duration limit) const;
  size_t uncommitted_bytes() const { return uncommitted_bytes_; }
  bool has_room() const;
  /// Why nothing has committed lately. Empty if something has, or if nothing waits.
  std::string trouble() const;

 private:
  struct Replica {
    Member member;
    Peer* peer = nullptr;
    Offset next_to_send;
    /// The weights of the appends that it has not answered, by offset.
    std::map<Offset, size_t> in_flight;
    size_t in_flight_bytes = 0;
    /// What it has synced, from the commit point on.
    std::vector<store::OffsetRange> synced;
    Offset commit_sent;
    /// Counted in ticks, so that a pause of this process does not condemn it.
    Duration silence{};

    bool reachable() const { return peer->connected() && peer->status().boot == member.boot; }
  };

  void offer();
  void send_to(Replica& replica, bool held = false);
  void announce(bool held);
  bool stalled() const;

  Peers& peers_;
  uint64_t owner_;
  store::SegmentId segment_;
  Quorum quorum_;
  std::vector<Replica> replicas_;
  /// By node, the boot that was last in use.
  std::map<Address, uint64_t> used_boots_;
  /// The members that have a successor, each with its `Succession::from`.
  std::map<Member, Offset> succeeded_;
  std::deque<Entry> uncommitted_;
  size_t uncommitted_bytes_ = 0;
  Offset committed_;
  /// The entries from here on wait for their round to end.
  Offset offered_;
  Round::Seat seat_{peers_.round(), [this] { offer(); }};
  /// One past the last committed entry that wakes.
  Offset woken_;
  /// A commit point past this one, which no lazy reader is waiting for, may travel with the next
  /// entry if entries are coming briskly. That halves the times that a log node is woken.
  Offset announced_;
  size_t unannounced_bytes_ = 0;
  std::optional<Instant> appended_at_;
  bool brisk_ = false;
  Pending announcement_;
  uint32_t ticks_without_commit_ = 0;
};

}  // namespace halvard::log
