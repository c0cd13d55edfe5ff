#include "storage/log/abandoned_streams.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/planted.hpp"
#include "storage/log/membership.hpp"
#include "storage/log/writer.hpp"

namespace halvard::log {
namespace {

/// A writer that is stuck says so every half second. Nodes wait unequally, so that one goes first.
constexpr uint64_t kLeastTicksToWait = 2;

}  // namespace

AbandonedStreams::AbandonedStreams(Peers& peers, Holder& holder, CallOwner call_owner)
    : Listener(peers, peers.env().random()), holder_(holder), call_owner_(std::move(call_owner)) {
  const Peer* self = peers.find(env().address());
  ticks_to_wait_ = kLeastTicksToWait + (self != nullptr ? self->index() % kCopies : 0);
  tick_ = env().after(kTick, [this] { tick(); });
}

void AbandonedStreams::tick() {
  tick_ = env().after(kTick, [this] { tick(); });
  for (const auto& [name, stream] : holder_.streams()) check(stream.replica.view);
}

bool AbandonedStreams::unfinished(const View& view) const {
  return view.chain.recovering() ||
         contains(holder_.store().held({view.chain.stream, view.chain.open_epoch()}),
                  view.committed);
}

bool AbandonedStreams::outlived(const Chain& chain) const {
  return std::ranges::any_of(chain.quorums | std::views::join, [this](const Member& member) {
    return member.address == env().address() && member.boot != holder_.status().boot;
  });
}

bool AbandonedStreams::renewable(const Chain& chain) const {
  if (!chain.lists(env().address())) return false;
  if (outlived(chain)) return true;
  if (planted(Bug::kIdleQuorumKept)) return false;
  const Quorum best = best_quorum(peers(), peers().preferred(chain.stream));
  const auto is_lost = [this](const Member& member) {
    const Peer* peer = peers().find(member.address);
    return peer != nullptr && peer->silence() >= kLostAfter;
  };
  const auto answers = [this](const Member& member) {
    const Peer* peer = peers().find(member.address);
    return peer != nullptr && peer->alive() && !peer->status().failed;
  };
  return !best.empty() && std::ranges::any_of(chain.quorums, [&](const Quorum& quorum) {
    // Members that hear different nodes would undo each other's work for ever, so one judges.
    const auto judge = std::ranges::find_if(quorum, answers);
    return judge != quorum.end() && judge->address == env().address() &&
           (std::ranges::any_of(quorum, is_lost) || is_safer(peers().roster(), best, quorum));
  });
}

void AbandonedStreams::on_reply(Peer& peer, Reply reply) {
  const auto* described = std::get_if<Described>(&reply);
  if (described == nullptr || peer.address() == env().address()) return;
  holder_.learn(described->view);
  const Chain& chain = holder_.replica(described->view.chain.stream).view.chain;
  // Of a live writer's commits, only its members hear.
  if (chain.recovering() || chain.lists(peer.address()) || chain.lists(env().address())) {
    watches_[chain.stream].confirmed = true;
  }
}

void AbandonedStreams::check(const View& view) {
  Watch& watch = watches_[view.chain.stream];
  const bool moved = watch.owner != view.chain.owner || watch.committed != view.committed;
  watch.owner = view.chain.owner;
  watch.committed = view.committed;
  const bool stale = !moved && renewable(view.chain);
  if (stale) call_owner_(view);
  const bool stuck = stale || (!moved && unfinished(view));
  watch.quiet_ticks = std::exchange(watch.confirmed, false) && stuck ? watch.quiet_ticks + 1 : 0;
  if (!stuck && !moved) watch.claim_limit.note_finished({});
  if (stuck) peers().broadcast(view.chain, Describe{id(), view.chain.stream});

  if (watch.writer) {
    const bool claimed = view.chain.owner != watch.replaced_owner;
    const bool quiet = watch.quiet_ticks > ticks_to_wait_;
    const bool still_due =
        quiet && kTick * (watch.quiet_ticks - ticks_to_wait_) < watch.claim_limit.value();
    if (view.chain.open_epoch() == watch.replaced_epoch && (claimed || still_due)) return;
    if (quiet && !still_due) watch.claim_limit.note_broken_off();
    watch.writer.reset();
    watch.quiet_ticks = 0;
  } else if (watch.quiet_ticks >= ticks_to_wait_) {
    spdlog::debug("recovering stream {}, whose writer has gone", view.chain.stream);
    watch.replaced_owner = view.chain.owner;
    watch.replaced_epoch = view.chain.open_epoch();
    const auto let_go = [&watch](const auto&... /*how*/) { watch.writer.reset(); };
    watch.writer = make_writer(peers(), view.chain.stream, {.on_open = let_go, .on_fenced = let_go},
                               view.chain.claimed);
  }
}

std::string AbandonedStreams::trouble(const std::string& stream) const {
  const auto watch = watches_.find(stream);
  return watch != watches_.end() && watch->second.writer ? watch->second.writer->trouble() : "";
}

}  // namespace halvard::log
