#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/time_limit.hpp"
#include "storage/log/holder.hpp"
#include "storage/log/peers.hpp"

namespace halvard::log {

/// Finishes what a vanished writer left undone: entries past the known commit point, which it may
/// have acknowledged, or half a takeover. Readers would not see those entries until the next writer
/// came, and none may ever come. So a log node takes such a stream over, and lets it go again.
///
/// It does the same for a quorum that could be safer, or that names a lost node or a boot that has
/// ended. Only a writer renews it, and until then one more loss could leave the stream's end
/// unknown.
class AbandonedStreams final : Peers::Listener {
 public:
  /// Has the stream's owner show that it is alive, if it is.
  using CallOwner = std::function<void(const View&)>;

  AbandonedStreams(Peers& peers, Holder& holder, CallOwner call_owner);

  /// The stream's owner is alive, and sees to it itself.
  void heard_from_owner(const std::string& stream) { watches_[stream].quiet_ticks = 0; }
  /// Whether the chain counts on an earlier boot of this node.
  bool outlived(const Chain& chain) const;
  /// Why a recovery of this stream by this node cannot finish. Empty if there is none.
  std::string trouble(const std::string& stream) const;

 private:
  struct Watch {
    uint64_t owner = 0;
    Offset committed;
    /// For how long the stream has been unfinished, with no change and no word from its owner.
    uint64_t quiet_ticks = 0;
    /// Another node has answered since the last tick, so this one is not just cut off.
    bool confirmed = false;
    /// A claim that takes longer is given up, lest it displace an owner that has woken since.
    TimeLimit claim_limit{2s};
    std::unique_ptr<Writer> writer;
    uint64_t replaced_owner = 0;
    Epoch replaced_epoch;
  };

  void on_reply(Peer& peer, Reply reply) override;
  void on_link_change(Peer& /*peer*/) override {}
  void tick();
  void check(const View& view);
  bool unfinished(const View& view) const;
  bool renewable(const Chain& chain) const;

  Holder& holder_;
  CallOwner call_owner_;
  uint64_t ticks_to_wait_;
  std::map<std::string, Watch> watches_;
  Pending tick_;
};

}  // namespace halvard::log
