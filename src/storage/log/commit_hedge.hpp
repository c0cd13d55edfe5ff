#pragma once

#include <functional>
#include <map>
#include <optional>

#include "storage/log/replicator.hpp"

namespace halvard::log {

/// Says which log nodes a writer should pass over for a few seconds, in favour of spares.
///
/// When only one member has synced an entry for longer than usual, it asks the spares for a word.
/// If one answers before the entry commits, the delay is not on the writer's side, and the other
/// members are late. So is one that stays silent while the others commit: a second failure, or a
/// takeover, would have to wait for it.
class CommitHedge {
 public:
  /// `owner` is the writer's id, and `chain` its chain. All three references outlive this.
  CommitHedge(Peers& peers, uint64_t owner, const Chain& chain, const Replicator& replicator)
      : peers_(peers), owner_(owner), chain_(chain), replicator_(replicator) {}

  /// Call it after each `Stored`.
  void review();
  void on_tick();
  /// Returns whether the quorum should change.
  [[nodiscard]] bool on_described(const Peer& peer);
  /// Its members are not to blame for the wait so far.
  void on_new_quorum();
  void on_link_change(const Peer& peer) { asked_.erase(&peer); }
  /// While there is no room for a move, these are all but the members.
  std::set<Address> late(std::span<const Address> nodes) const;

 private:
  bool has_room_to_move() const;
  void ask_spares();

  Peers& peers_;
  uint64_t owner_;
  const Chain& chain_;
  const Replicator& replicator_;
  PeerDelays delays_{peers_.env(), kLeastWait};
  Patience patience_{kLeastWait, kSilenceLimit};
  std::optional<Hedge> hedge_;
  Offset awaited_;
  /// The spares that owe an answer, and what was awaited when they were asked.
  std::map<const Peer*, Offset> asked_;
};

}  // namespace halvard::log
