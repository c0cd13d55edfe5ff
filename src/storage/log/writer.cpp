#include "storage/log/writer.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include "base/check.hpp"
#include "base/error.hpp"
#include "formats/log_slicing.hpp"
#include "storage/log/commit_hedge.hpp"
#include "storage/log/membership.hpp"
#include "storage/log/replicator.hpp"
#include "storage/log/takeover.hpp"

namespace halvard::log {
namespace {

constexpr uint64_t kTicksPerSignOfLife = kTick / kLazyHold;

/// A writer's life: a takeover, the swap that seals the old segment and opens its own, and then
/// appends, until it is fenced.
///
/// It changes log nodes without ever waiting for etcd. One swap lists the new quorum beside the
/// old, which goes on committing meanwhile. Once that swap is known to have won, only the new one
/// commits. A second swap records where that began, and drops the old, once all that was sent to it
/// has committed: until then two of its members may tell a reader that they have synced an entry. A
/// recovery at any moment finds every quorum that may have committed.
class ChainWriter final : public Writer, Peers::Listener {
 public:
  ChainWriter(Peers& peers, const std::string& stream, WriterEvents events, Epoch latest_displaced)
      : Listener(peers, peers.env().random() | 1),
        events_(std::move(events)),
        editor_(peers.env(), stream) {
    takeover_.emplace(peers, editor_, id(), latest_displaced,
                      [this](std::optional<Takeover::Result> result) {
                        takeover_.reset();
                        recovered_ = std::move(result);
                        recovered_ ? review() : give_up();
                      });
    tick_ = env().after(kLazyHold, [this] { tick(); });
  }

  Offset append(Entry entry) override {
    HALVARD_CHECK(replicator_.has_value() && !fenced_);
    const size_t bytes = weight(entry) + (1 + sizeof(uint32_t)) * entry.block_ends.size();
    if (bytes > kMaxEntryBytes) {
      throw Error("an entry of {} bytes for stream {} is over the log's limit of {}", bytes,
                  chain().stream, kMaxEntryBytes);
    }
    return replicator_->append(std::move(entry));
  }

  size_t uncommitted_bytes() const override {
    return replicator_ ? replicator_->uncommitted_bytes() : 0;
  }

  bool has_room() const override { return !replicator_ || replicator_->has_room(); }

  std::string trouble() const override {
    const std::string& stream = chain().stream;
    if (fenced_) return fmt::format("Another writer has taken over stream {}.", stream);
    if (replicator_) {
      std::string reason = replicator_->trouble();
      if (reason.empty()) return {};
      if (!editor_.trouble().empty()) reason += ", and " + editor_.trouble();
      return fmt::format("Stream {} cannot save: {}.", stream, reason);
    }
    std::string reason = fmt::format("fewer than {} can take entries", peers().two_witnesses());
    if (editor_.busy()) reason = editor_.trouble();
    if (takeover_) reason = takeover_->trouble();
    if (reason.empty() || ticks_ == 0) return fmt::format("Stream {} is being opened.", stream);
    return fmt::format("Stream {} cannot be opened: {}.", stream, reason);
  }

 private:
  /// A quorum that is no longer used, and one past the last entry that it may have been sent.
  struct Former {
    Quorum quorum;
    Offset sent;
  };

  const Chain& chain() const { return editor_.chain(); }
  std::vector<Address> preferred() const { return peers().preferred(chain().stream); }
  View view() const { return {chain(), replicator_->committed()}; }

  void on_reply(Peer& peer, Reply reply) override {
    if (fenced_) return;
    if (takeover_) {
      takeover_->on_reply(peer, std::move(reply));
    } else if (const auto* described = std::get_if<Described>(&reply)) {
      editor_.learn(described->view);
      if (chain().owner != id()) return give_up();
      // A member that would like another quorum asks whether this writer is still there.
      if (described->view.chain.owner == id() && chain().lists(peer.address())) {
        peer.send(Learn{editor_.view(), id()});
      }
      if (commit_hedge_ && commit_hedge_->on_described(peer)) review();
    } else if (const auto* stored = std::get_if<Stored>(&reply); stored && replicator_) {
      const bool moved = replicator_->on_stored(peer, *stored);
      commit_hedge_->review();
      if (!moved) return;
      if (!former_.empty()) review();
      // The callback may destroy this writer, so it runs from a copy.
      if (events_.on_committed) std::function(events_.on_committed)(replicator_->committed());
    }
  }

  void on_link_change(Peer& peer) override {
    if (fenced_) return;
    if (takeover_) {
      takeover_->on_link_change(peer);
      return;
    }
    if (replicator_ && std::ranges::count(peers().followers(chain()), &peer) > 0) {
      peer.send(Learn{view(), id(), replicator_->succession_at(peer)});
      replicator_->on_link_change(peer);
      commit_hedge_->on_link_change(peer);
    }
    review();
  }

  void tick() {
    tick_ = env().after(kLazyHold, [this] { tick(); });
    if (++ticks_ % kTicksPerSignOfLife == 0) peers().pin(peers().followers(chain()));
    if (replicator_) {
      replicator_->tick();
      commit_hedge_->on_tick();
    }
    // The log nodes take over a stream that is unfinished and whose owner is silent. They may
    // know of this writer's claim before it does.
    const bool unfinished = !replicator_ || replicator_->uncommitted_bytes() > 0 || editor_.busy();
    if (unfinished && ticks_ % kTicksPerSignOfLife == 0) {
      peers().broadcast(chain(), Learn{editor_.view(), id()});
    }
    if (!takeover_) review();
  }

  /// Starts a swap, if the chain does not list just the quorum that is wanted.
  void review() {
    if (editor_.busy()) return;
    std::erase_if(former_, [this](const Former& former) {
      return former.sent <= replicator_->committed() || former.quorum == replicator_->quorum();
    });
    const std::vector<Address> nodes = preferred();
    const Quorum best = best_quorum(
        peers(), nodes, commit_hedge_ ? commit_hedge_->late(nodes) : std::set<Address>());
    if (!replicator_ && best.empty()) return;
    if (replicator_ && chain().quorums == needed() &&
        (best.empty() || best == replicator_->quorum())) {
      return;
    }
    wanted_ = best.empty() ? replicator_->quorum() : best;
    editor_.edit([this](Chain& chain) { return replicator_ ? move(chain) : seal(chain); },
                 [this](bool changed) { on_swapped(changed); });
  }

  std::vector<Quorum> needed() const {
    std::vector<Quorum> quorums;
    quorums.reserve(former_.size() + 1);
    for (const Former& former : former_) quorums.push_back(former.quorum);
    quorums.push_back(replicator_->quorum());
    return quorums;
  }

  bool seal(Chain& chain) const {
    if (chain.owner != id() || chain.settled > recovered_->end) return false;
    chain.extend(
        {chain.claimed, recovered_->end, nodes_for(peers().roster(), wanted_, preferred()), id()});
    chain.settled = recovered_->end;
    chain.quorums = {wanted_};
    return true;
  }

  bool move(Chain& chain) const {
    if (chain.owner != id()) return false;
    const Quorum& active = replicator_->quorum();
    chain.extend({chain.claimed, active_since_,
                  nodes_for(peers().roster(), active, chain.segments.back().nodes), id()});
    chain.settled = std::max(chain.settled, replicator_->committed());
    chain.quorums = needed();
    if (wanted_ != active) chain.quorums.push_back(wanted_);
    return true;
  }

  void on_swapped(bool changed) {
    if (!changed || chain().owner != id()) {
      give_up();
      return;
    }
    // Only a writer that has recovered the old segment, and still owns the stream, may go on.
    HALVARD_CHECK(recovered_.has_value() && !takeover_ && !fenced_);
    const bool opening = !replicator_;
    if (opening) {
      replicator_.emplace(peers(), id(), store::SegmentId{chain().stream, chain().claimed},
                          recovered_->end);
      commit_hedge_.emplace(peers(), id(), chain(), *replicator_);
    }
    peers().broadcast(chain(), Learn{view(), id()});
    if (wanted_ != replicator_->quorum()) {
      active_since_ = replicator_->committed();
      if (!opening) former_.push_back({replicator_->quorum(), replicator_->next()});
      replicator_->use(wanted_);
      commit_hedge_->on_new_quorum();
      spdlog::debug("stream {} continues at entry {} on {} log nodes", chain().stream,
                    active_since_, wanted_.size());
    }
    review();
    if (opening && events_.on_open) {
      std::exchange(events_.on_open, {})(recovered_->end, std::exchange(recovered_->last, {}));
    }
  }

  void give_up() {
    fenced_ = true;
    tick_.cancel();
    commit_hedge_.reset();
    editor_.cancel();
    if (events_.on_fenced) std::exchange(events_.on_fenced, {})();
  }

  WriterEvents events_;
  ChainEditor editor_;
  std::optional<Takeover> takeover_;
  std::optional<Takeover::Result> recovered_;
  std::optional<Replicator> replicator_;
  std::optional<CommitHedge> commit_hedge_;
  /// The quorum that the swap under way puts forward.
  Quorum wanted_;
  std::vector<Former> former_;
  Offset active_since_;
  bool fenced_ = false;
  uint64_t ticks_ = 0;
  Pending tick_;
};

}  // namespace

std::unique_ptr<Writer> make_writer(Peers& peers, const std::string& stream, WriterEvents events,
                                    Epoch latest_displaced) {
  return std::make_unique<ChainWriter>(peers, stream, std::move(events), latest_displaced);
}

}  // namespace halvard::log
