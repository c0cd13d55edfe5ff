#pragma once

#include <map>

#include "storage/log/chain_editor.hpp"
#include "storage/log/peers.hpp"

namespace halvard::log {

/// Tells one stream's log nodes how far it is archived, and keeps the view that they answer with.
/// Now and then it also records that in etcd, so that old segments leave the chain. Trimming does
/// not wait for this.
class Releaser final : Peers::Listener {
 public:
  Releaser(Peers& peers, const std::string& stream);

  void release(Offset end);
  bool answered() const { return answered_; }
  const View& view() const { return editor_.view(); }

 private:
  void on_reply(Peer& peer, Reply reply) override;
  void on_link_change(Peer& peer) override;
  void link_to(const Address& node);
  void record();

  ChainEditor editor_;
  /// The nodes that the stream prefers, and all that its chain has named.
  std::map<Peer*, std::shared_ptr<void>> nodes_;
  Offset end_;
  bool answered_ = false;
  Pending rest_;
};

}  // namespace halvard::log
