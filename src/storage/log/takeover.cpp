#include "storage/log/takeover.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "formats/log_slicing.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::log {
namespace {

constexpr Duration kLeastStepPatience = 2 * kLeastWait;
constexpr Duration kMostStepPatience = 2 * kTick;

}  // namespace

Takeover::Takeover(Peers& peers, ChainEditor& editor, uint64_t owner, Epoch latest_displaced,
                   Done done)
    : peers_(peers),
      editor_(editor),
      owner_(owner),
      latest_displaced_(latest_displaced),
      done_(std::move(done)) {
  enter(Phase::kAsking);
  editor_.read([this] {
    etcd_asked_ = true;
    claim_if_ready();
  });
}

void Takeover::enter(Phase phase) {
  phase_ = phase;
  patience_ = kLeastStepPatience;
  retry_ = peers_.env().after(patience_, [this] { ask_again(); });
  ask_all();
}

void Takeover::ask_all() {
  for (Peer* peer : peers_.pin(peers_.followers(chain()))) ask(*peer);
  for (Peer* peer : peers_.archivers(chain().stream)) ask(*peer);
}

void Takeover::ask(Peer& peer) {
  if (peer.archiver() && phase_ != Phase::kFetchingLast) return;
  switch (phase_) {
    case Phase::kAsking:
      peer.send(Describe{owner_, chain().stream});
      return;
    case Phase::kClaiming:
      return;
    case Phase::kFindingEnd:
      peer.send(Fence{owner_, editor_.view()});
      return;
    case Phase::kFetchingLast:
      if (const Segment* segment = chain().segment_at(end_ - 1)) {
        peer.send(Fetch{owner_, {chain().stream, segment->epoch}, {end_ - 1, end_}, false});
      }
      return;
  }
}

// The answers bring the nodes' newest chain, and with it any order from an operator.
void Takeover::ask_again() {
  patience_ = std::min(2 * patience_, kMostStepPatience);
  retry_ = peers_.env().after(patience_, [this] { ask_again(); });
  copying_until_ = {};
  if (phase_ == Phase::kFetchingLast) {
    peers_.pin(peers_.archivers(chain().stream));
    peers_.broadcast(chain(), Describe{owner_, chain().stream});
  }
  ask_all();
}

void Takeover::on_link_change(Peer& peer) {
  if (peer.archiver() || std::ranges::count(peers_.followers(chain()), &peer) > 0) ask(peer);
}

void Takeover::on_reply(Peer& peer, Reply reply) {
  auto* holdings = std::get_if<Holdings>(&reply);
  if (holdings != nullptr) editor_.learn(holdings->view);
  if (const auto* described = std::get_if<Described>(&reply)) {
    editor_.learn(described->view);
    described_.insert(peers_.witness(peer.address()));
  }

  if (phase_ == Phase::kAsking) {
    claim_if_ready();
  } else if (phase_ == Phase::kClaiming) {
    return;
  } else if (chain().owner != owner_) {
    finish(std::nullopt);
  } else if (auto* fetched = std::get_if<Fetched>(&reply)) {
    on_fetched(peer, std::move(*fetched));
  } else if (phase_ == Phase::kFindingEnd) {
    const auto* stored = std::get_if<Stored>(&reply);
    if (stored != nullptr && stored->synced && answers_.contains(peer.address())) {
      insert(answers_[peer.address()].held, stored->offset);
    }
    if (holdings != nullptr) answers_[peer.address()] = std::move(*holdings);
    find_end();
  }
}

// The claim comes before any fence, so that without etcd the old writer carries on.
void Takeover::claim_if_ready() {
  // A writer that could not commit must not displace one that can.
  if (described_.size() < kSyncsToCommit || !etcd_asked_) return;
  enter(Phase::kClaiming);
  editor_.edit(
      [this](Chain& chain) {
        if (chain.owner != owner_ && chain.claimed > latest_displaced_) return false;
        if (chain.owner != owner_) ++chain.claimed;
        chain.owner = owner_;
        return true;
      },
      [this](bool changed) {
        // That claim's writer may have gone too, and before it told any log node.
        if (!changed) peers_.broadcast(chain(), Learn{editor_.view()});
        if (chain().owner != owner_) {
          finish(std::nullopt);
        } else if (chain().segments.empty()) {
          finish(Result{});
        } else {
          enter(Phase::kFindingEnd);
        }
      });
}

void Takeover::find_end() {
  end_ = std::max(end_, editor_.view().committed);
  while (!never_committed(chain(), answers_, end_)) {
    std::vector<std::pair<Offset, Address>> runs;
    for (const auto& [address, answer] : answers_) {
      if (contains(answer.held, end_)) runs.emplace_back(run_end(answer.held, end_), address);
    }
    std::ranges::sort(runs, std::greater{});
    const auto second = std::ranges::find_if(runs, [&](const auto& run) {
      return peers_.witness(run.second) != peers_.witness(runs.front().second);
    });
    if (second != runs.end()) {
      end_ = second->first;
      patience_ = kLeastStepPatience;
      continue;
    }
    if (!runs.empty() && copying_until_ <= end_) {
      const auto& [until, holder] = runs.front();
      peers_.find(holder)->send(
          Fetch{owner_, {chain().stream, chain().open_epoch()}, {end_, until}, true});
      copying_until_ = end_ + 1;
    }
    return;
  }
  if (end_ == Offset{}) return finish(Result{});
  const Segment* const segment = chain().segment_at(end_ - 1);
  if (segment != nullptr && segment->epoch == chain().open_epoch()) {
    for (const auto& [address, answer] : answers_) {
      if (answer.last && answer.last->offset == end_ - 1) return finish(Result{end_, answer.last});
    }
  }
  enter(Phase::kFetchingLast);
}

void Takeover::on_fetched(const Peer& peer, Fetched fetched) {
  if (phase_ == Phase::kFetchingLast) {
    if (fetched.entries.empty() || fetched.entries.front().offset != end_ - 1) return;
    finish(Result{end_, without_body(std::move(fetched.entries.front()))});
  } else if (fetched.entries.empty()) {
    // The entry turned out to be damaged, and the node's next answer will say so.
    answers_.erase(peer.address());
  } else {
    copy(fetched.entries);
  }
}

// Copies go to the segment's own nodes, and to others too if those are not enough.
void Takeover::copy(const std::vector<Entry>& entries) {
  const std::vector<Address>& own = chain().segments.back().nodes;
  for (const Entry& entry : entries) {
    if (entry.offset < end_) continue;
    const Packet packet = Packet::of(Copy{owner_, {chain().stream, chain().open_epoch()}, entry});
    for (const auto& [address, answer] : answers_) {
      const bool wanted = patience_ > kLeastStepPatience || std::ranges::count(own, address) != 0;
      if (wanted && !contains(answer.held, entry.offset)) peers_.find(address)->send_packet(packet);
    }
    copying_until_ = std::max(copying_until_, entry.offset + 1);
  }
}

void Takeover::finish(std::optional<Result> result) {
  std::exchange(done_, {})(std::move(result));
}

std::string Takeover::trouble() const {
  switch (phase_) {
    case Phase::kAsking:
      return described_.size() < kSyncsToCommit
                 ? fmt::format("fewer than {} answer", peers_.two_witnesses())
                 : "";
    case Phase::kClaiming:
      return editor_.trouble();
    case Phase::kFetchingLast:
      return fmt::format("no log node or archiver that answers has its last entry, {}", end_ - 1);
    case Phase::kFindingEnd:
      break;
  }
  const bool held = std::ranges::any_of(
      answers_, [&](const auto& answer) { return contains(answer.second.held, end_); });
  if (held) return fmt::format("its entry {} is not yet on {}", end_, peers_.two_witnesses());
  std::vector<std::string> doubts;
  for (const Address& node : undecided_members(chain(), answers_, end_)) {
    doubts.push_back(
        node + (answers_.contains(node) ? " acknowledged it and has lost it" : " does not answer"));
  }
  return fmt::format(
      "its entry {} may have been saved, and {}. {}", end_, fmt::join(doubts, " and "),
      doubts.size() == 1 ? "If that is for good, see `halvard log give-up`, which loses saved "
                           "entries if a second disk has lost them"
                         : "Bring one back: they may hold the only copies of saved entries, which "
                           "`halvard log give-up` would lose");
}

}  // namespace halvard::log
