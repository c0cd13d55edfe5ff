#include "storage/log/releaser.hpp"

namespace halvard::log {
namespace {

constexpr Duration kRecordEvery = 10s;

}  // namespace

Releaser::Releaser(Peers& peers, const std::string& stream)
    : Listener(peers, peers.env().random()), editor_(peers.env(), stream) {
  const std::vector<Address> preferred = peers.preferred(stream);
  for (const Address& node : std::span(preferred).first(std::min(kCopies, preferred.size()))) {
    link_to(node);
  }
}

void Releaser::link_to(const Address& node) {
  Peer* const peer = peers().find(node);
  if (peer != nullptr && !nodes_.contains(peer)) nodes_[peer] = peers().hold(*peer);
}

void Releaser::release(Offset end) {
  end_ = std::max(end_, end);
  // In the roster's order, which unlike that of addresses in memory is the same in every run.
  for (Peer& peer : peers().all()) on_link_change(peer);
  if (!editor_.busy()) record();
}

void Releaser::on_link_change(Peer& peer) {
  if (!nodes_.contains(&peer)) return;
  peer.send(Release{id(), view().chain.stream, end_});
  // The answer says whether its disk is full.
  peer.send(Ping{});
}

void Releaser::on_reply(Peer& /*peer*/, Reply reply) {
  const auto* const described = std::get_if<Described>(&reply);
  if (described == nullptr) return;
  answered_ = true;
  editor_.learn(described->view);
  for (const Address& node : view().chain.nodes()) link_to(node);
}

void Releaser::record() {
  const std::vector<Segment>& segments = view().chain.segments;
  const bool shortens = segments.size() > 1 && segments[1].begin < end_;
  if (rest_.waiting() && !shortens) return;
  rest_ = env().after(kRecordEvery, [] {});
  editor_.edit(
      [end = end_](Chain& chain) {
        if (chain.segments.empty() || end <= chain.archived) return false;
        chain.set_archived(end);
        return true;
      },
      [this](bool changed) {
        for (const Address& node : view().chain.nodes()) link_to(node);
        if (changed) peers().broadcast(view().chain, Learn{view()});
      });
}

}  // namespace halvard::log
