#pragma once

#include "storage/log/archive_port.hpp"
#include "storage/log/peers.hpp"

namespace halvard::log {

/// Asks processes for a range of entries, one after another, until one has the first.
class Fetching final : Peers::Listener {
 public:
  /// Sources to which the process has no link count as giving no answer.
  Fetching(Peers& peers, std::vector<Address> sources, store::SegmentId segment,
           store::OffsetRange range, OnFetched done);

  bool over() const { return !done_; }

 private:
  void on_reply(Peer& peer, Reply reply) override;
  void on_link_change(Peer& peer) override;
  void ask_next();

  std::vector<Address> sources_;
  Fetch request_;
  OnFetched done_;
  const Peer* asked_ = nullptr;
  size_t unanswered_;
  Pending step_;
};

}  // namespace halvard::log
