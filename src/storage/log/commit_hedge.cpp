#include "storage/log/commit_hedge.hpp"

#include <algorithm>

#include "runtime/port.hpp"

namespace halvard::log {
namespace {

/// A move sends all that is uncommitted again. With more, it waits until nodes count as away.
constexpr size_t kMaxMovedBytes = size_t{4} << 20;
/// With less, it needs no room in the ports.
constexpr size_t kCheapMoveBytes = size_t{64} << 10;
/// Two spares replace two members, and the third is for one that is itself slow.
constexpr size_t kSparesAsked = 3;

}  // namespace

void CommitHedge::review() {
  if (hedge_ && replicator_.committed() >= awaited_) {
    hedge_->finish();
    hedge_.reset();
  }
  if (hedge_ || replicator_.synced_once() == replicator_.committed()) return;
  awaited_ = replicator_.synced_once();
  hedge_.emplace(peers_.env(), patience_, peers_.hedge_budget(),
                 Hedge::Work{.ask_another = [this] { ask_spares(); }});
}

void CommitHedge::on_tick() {
  for (const Address& member : replicator_.silent_for(kLazyHold + patience_.value())) {
    delays_.failed(member);
  }
}

// Behind a queue that the members share, a new one would only be the next to be late.
bool CommitHedge::has_room_to_move() const {
  const auto is_crowded = [this](const Member& member) {
    return !peers_.env().port().has_room(member.address);
  };
  return replicator_.uncommitted_bytes() <= kCheapMoveBytes ||
         std::cmp_less(std::ranges::count_if(replicator_.quorum(), is_crowded), kSyncsToCommit);
}

std::set<Address> CommitHedge::late(std::span<const Address> nodes) const {
  if (has_room_to_move()) return delays_.slow(nodes);
  std::set<Address> others(nodes.begin(), nodes.end());
  for (const Member& member : replicator_.quorum()) others.erase(member.address);
  return others;
}

void CommitHedge::ask_spares() {
  if (replicator_.uncommitted_bytes() > kMaxMovedBytes) return;
  size_t spares = 0;
  for (const Address& node : peers_.preferred(chain_.stream)) {
    Peer& peer = *peers_.find(node);
    if (!peer.connected() || std::ranges::count(replicator_.quorum(), node, &Member::address) > 0) {
      continue;
    }
    if (asked_.emplace(&peer, awaited_).second) peer.send(Describe{owner_, chain_.stream});
    if (++spares == kSparesAsked) return;
  }
}

bool CommitHedge::on_described(const Peer& peer) {
  const auto asked = asked_.extract(&peer);
  if (!asked || replicator_.committed() >= asked.mapped()) return false;
  for (const Address& member : replicator_.lacking_next()) delays_.failed(member);
  return true;
}

void CommitHedge::on_new_quorum() {
  for (auto& [spare, awaited] : asked_) awaited = {};
  hedge_.reset();
}

}  // namespace halvard::log
