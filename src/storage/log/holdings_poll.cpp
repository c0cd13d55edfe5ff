#include "storage/log/holdings_poll.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "storage/log/placement.hpp"
#include "storage/log/recovery_rule.hpp"

namespace halvard::log {
namespace {

constexpr Duration kRestBeforeAskingAll = 4 * kLeastWait;
/// Many processes survey when a cluster starts, and etcd is then only slow. A link from each to
/// every node would cost far more than the wait.
constexpr size_t kNewLinksEachRound = 16;

/// Asks a stream's nodes what they hold, again and again. It claims nothing, so it fences nobody.
class HoldingsPoll final : Peers::Listener {
 public:
  HoldingsPoll(Peers& peers, View& known, std::function<void(Offset)> on_bound)
      : Listener(peers, peers.env().random()),
        on_bound_(std::move(on_bound)),
        known_(known),
        view_(known) {
    repeat(kLeastWait);
  }

 private:
  struct Witness {
    std::shared_ptr<void> link;
    /// The epoch that it has been asked about, until it answers.
    std::optional<Epoch> asked;
  };

  void repeat(Duration rest) {
    repeat_ = env().after(rest, [this, rest] { repeat(std::min(2 * rest, kRetryPause)); });
    first_nodes_ = preferred_nodes(peers().roster(), view_.chain.stream);
    first_nodes_.resize(std::min(first_nodes_.size(), kCopies));
    ask_all();
    const bool may_be_unopened = rest >= kRestBeforeAskingAll && view_.chain.segments.empty() &&
                                 lowest_ == Offset::max() && !etcd_agreed_;
    if ((!knows_quorums() || may_be_unopened) && !asking_etcd_.waiting()) ask_etcd();
    if (rest >= kRestBeforeAskingAll && !knows_quorums()) ask_the_rest();
  }

  // All but one must answer, so there is no point until all but one of the stream's own have.
  void ask_the_rest() {
    if (answers_.size() + 1 < first_nodes_.size()) return;
    std::vector<Address> nodes = peers().roster().logs;
    std::ranges::rotate(nodes, std::ranges::find(nodes, first_nodes_.front()));
    size_t new_links = 0;
    for (const Address& node : nodes) {
      Peer* const peer = peers().find(node);
      if (peer->connected() || witnesses_.contains(peer) || new_links++ < kNewLinksEachRound)
        ask(*peer);
    }
  }

  // With spare nodes, a writer can move to a quorum that shares no member with the old one, whose
  // members may never hear of that. Only etcd, or the nodes together, can rule it out. Two of
  // them know of any quorum that has committed, and one of those may be silent or have forgotten.
  bool knows_quorums() const {
    const size_t nodes = peers().roster().logs.size();
    const auto sure =
        std::ranges::count_if(answers_ | std::views::values, &Holdings::forgot_no_chain);
    return nodes <= kCopies || etcd_agreed_ || answers_.size() == nodes ||
           std::cmp_greater_equal(sure + 1, nodes);
  }

  void ask_etcd() {
    const auto on_value = [this](const std::optional<MetaValue>& value) {
      if (!value) return;
      const std::optional<View> stored = value->revision == 0 ? View() : load_view(value->value);
      // An etcd that is behind the nodes may have lost changes.
      if (!stored || view_.chain.newer_than(stored->chain)) return;
      etcd_agreed_ = true;
      if (learn(*stored)) ask_all();
      conclude();
    };
    asking_etcd_ = env().meta().get_latest(chain_key(view_.chain.stream), on_value);
  }

  /// Returns whether the chain changed.
  bool learn(const View& view) {
    const Epoch epoch = view_.chain.open_epoch();
    const bool moved = view_.merge(view);
    known_.merge(view_);
    if (view_.chain.open_epoch() != epoch) answers_.clear();
    return moved;
  }

  void ask_all() {
    ask_each(first_nodes_);
    ask_each(view_.chain.nodes());
  }

  void ask_each(const std::vector<Address>& nodes) {
    for (const Address& node : nodes) {
      if (Peer* peer = peers().find(node)) ask(*peer);
    }
  }

  void ask(Peer& peer) {
    Witness& witness = witnesses_[&peer];
    if (!witness.link) witness.link = peers().hold(peer);
    if (witness.asked || !peer.connected()) return;
    witness.asked = view_.chain.open_epoch();
    peer.send(Fence{id(), view_});
  }

  void on_link_change(Peer& peer) override {
    const auto found = witnesses_.find(&peer);
    if (found == witnesses_.end()) return;
    found->second.asked.reset();
    ask(peer);
  }

  void on_reply(Peer& peer, Reply reply) override {
    auto* holdings = std::get_if<Holdings>(&reply);
    if (holdings == nullptr) return;
    const std::optional<Epoch> asked = std::exchange(witnesses_[&peer].asked, std::nullopt);
    const bool moved = learn(holdings->view);
    if (asked == view_.chain.open_epoch()) {
      answers_[peer.address()] = std::move(*holdings);
    } else {
      ask(peer);
    }
    if (moved) ask_all();
    conclude();
  }

  // Nothing is committed before etcd has the stream's quorum, so its word stands in for one node's.
  std::vector<Address> awaited_nodes() const {
    std::vector<Address> nodes = first_nodes_;
    const auto silent =
        std::ranges::find_if(nodes, [this](const Address& one) { return !answers_.contains(one); });
    if (etcd_agreed_ && nodes.size() == kCopies && silent != nodes.end()) nodes.erase(silent);
    return nodes;
  }

  void conclude() {
    if (!knows_quorums()) return;
    const std::optional<Offset> bound = end_bound(view_, answers_, awaited_nodes());
    if (!bound || *bound >= lowest_) return;
    lowest_ = *bound;
    // The callback may destroy this survey, so it runs from a copy.
    std::function<void(Offset)>{on_bound_}(*bound);
  }

  std::function<void(Offset)> on_bound_;
  std::vector<Address> first_nodes_;
  View& known_;
  /// Other surveys change `known_`, but the answers go with this one.
  View view_;
  std::map<const Peer*, Witness> witnesses_;
  Answers answers_;
  Offset lowest_ = Offset::max();
  bool etcd_agreed_ = false;
  Pending asking_etcd_;
  Pending repeat_;
};

}  // namespace

std::shared_ptr<void> make_survey(Peers& peers, View& known, std::function<void(Offset)> on_bound) {
  return std::make_shared<HoldingsPoll>(peers, known, std::move(on_bound));
}

}  // namespace halvard::log
