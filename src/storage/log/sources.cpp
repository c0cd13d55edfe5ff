#include "storage/log/sources.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include "storage/log/archiver_order.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

constexpr int64_t kTicksUntilStuck = kSilenceLimit / 3 / kTick;
/// Long enough for a busy node to finish a handshake and answer.
constexpr size_t kTicksPerScout = 2 * kTicksUntilStuck;
/// Until then only the stream's own archivers are asked, since a handshake with each of many costs
/// more than the entries do.
constexpr int64_t kTicksUntilAllArchivers = kLongestWait / 2 / kTick;

}  // namespace

Sources::Sources(Peers& peers, uint64_t id, const ReadOptions& options, bool archiver)
    : peers_(peers),
      id_(id),
      stream_(options.stream),
      archiver_(archiver),
      home_(home_seat(peers.roster(), options, archiver, peers.env().address())) {
  follow_roster();
}

void Sources::follow_roster() {
  roster_changes_ = peers_.roster_changes();
  preferred_.clear();
  for (const Address& node : preferred_nodes(peers_.roster(), stream_)) {
    preferred_.push_back(peers_.find(node));
  }
  for (Source& source : sources_) source.rank = rank_of(*source.peer);
  for (size_t seat = 0; seat < std::min(kCopies, preferred_.size()); ++seat) add(*preferred_[seat]);
  if (const auto listed = peers_.roster().keepers.find(stream_);
      listed != peers_.roster().keepers.end()) {
    keepers_.clear();
    for (const Address& address : listed->second) {
      if (Peer* const peer = peers_.find(address); may_have_archived(*peer))
        keepers_.push_back(peer);
    }
  }
  archivers_.clear();
  lacking_.clear();
}

size_t Sources::rank_of(const Peer& peer) const {
  const auto seat = static_cast<size_t>(std::ranges::find(preferred_, &peer) - preferred_.begin());
  return seat < kCopies ? (seat + kCopies - home_) % kCopies : seat;
}

Sources::~Sources() {
  for (const Source& source : sources_) source.peer->send(Unsubscribe{id_});
}

Source* Sources::find(const Peer& peer) {
  const auto found = std::ranges::find(sources_, &peer, &Source::peer);
  return found == sources_.end() ? nullptr : &*found;
}

void Sources::add(Peer& peer) {
  if (find(peer) != nullptr) return;
  const size_t rank = rank_of(peer);
  sources_.push_back({.peer = &peer,
                      .link = peers_.hold(peer),
                      .rank = rank,
                      .member = rank < kCopies && !peer.archiver()});
}

bool Sources::may_have_archived(const Peer& peer) const {
  return peer.archiver() && !(archiver_ && peer.address() == peers_.env().address());
}

void Sources::add_archivers() {
  const bool all = lacking_.size() == keepers_.size() || stuck_ticks_ > kTicksUntilAllArchivers;
  for (Peer* keeper : keepers_) add(*keeper);
  if (std::ranges::any_of(keepers_, &Peer::silent)) add_stand_ins();
  for (Peer& peer : peers_.all()) {
    if (all && may_have_archived(peer)) add(peer);
  }
}

void Sources::add_stand_ins() {
  if (archivers_.empty()) {
    for (const Address& address : archiver_order(peers_.roster(), stream_)) {
      Peer* const peer = peers_.find(address);
      if (archivers_.size() < kLikelyArchivers && may_have_archived(*peer))
        archivers_.push_back(peer);
    }
  }
  size_t hopeful = 0;
  for (Peer* archiver : archivers_) {
    add(*archiver);
    if (!archiver->silent() && ++hopeful == keepers_.size()) return;
  }
}

void Sources::learn(Source& from, std::vector<Address> named) {
  from.named = std::move(named);
  for (const Address& node : from.named) {
    if (Peer* peer = peers_.find(node)) add(*peer);
  }
}

std::set<Address> Sources::slow() const {
  std::vector<Address> addresses;
  for (const Source& source : sources_) addresses.push_back(source.peer->address());
  return peers_.read_delays().slow(addresses);
}

bool Sources::better(const Source& one, const Source& other, const std::set<Address>& slow) {
  const auto order = [&](const Source& source) {
    return std::tuple(source.peer->archiver(), slow.contains(source.peer->address()),
                      !source.peer->alive(), !source.member, source.rank);
  };
  return order(one) < order(other);
}

bool Sources::better(const Source& one, const Source& other) const {
  return better(one, other, slow());
}

Source* Sources::best(const std::function<bool(const Source&)>& fit) {
  const std::set<Address> late = slow();
  Source* best = nullptr;
  for (Source& source : sources_) {
    if (!source.peer->connected() || !fit(source)) continue;
    if (best == nullptr || better(source, *best, late)) best = &source;
  }
  return best;
}

Offset Sources::committed_in(Epoch epoch) const {
  Offset end;
  for (const Source& one : sources_) {
    if (one.synced.epoch != epoch || one.peer->archiver()) continue;
    end = std::max(end, one.end);
    for (const Source& other : sources_) {
      const bool same_quorum = one.synced.quorum != 0 && other.synced.epoch == epoch &&
                               other.synced.quorum == one.synced.quorum;
      if (&other == &one || !same_quorum) continue;
      end = std::max(end, std::min(one.synced.end, other.synced.end));
    }
  }
  return end;
}

// One source is asked at a time, so an archiver that answers after a log node was also asked after.
// The order matters: an archive may still get an entry while the log has it.
void Sources::note_missing(Source& source, const Missing& missing) {
  const Lack lack = missing.lack;
  if (lack == Lack::kForGood) lost_until_ = std::min(lost_until_, missing.until);
  if (lack == Lack::kDeleted) deleted_ = Gap{missing.until, true, missing.reach};
  source.tried = true;
  if (lack == Lack::kForNow) peers_.read_delays().failed(source.peer->address());
  if (std::ranges::count(keepers_, source.peer) > 0 && (lack == Lack::kForGood || trimmed_)) {
    lacking_.insert(source.peer);
  }
  if (!source.peer->archiver()) {
    trimmed_ = trimmed_ || lack == Lack::kForGood;
  } else if (trimmed_) {
    source.lack = lack;
  }
}

bool Sources::gone() const {
  const auto saying = [&](Lack lack) { return std::ranges::count(sources_, lack, &Source::lack); };
  const auto archivers = std::ranges::count_if(
      peers_.all(), [&](const Peer& peer) { return may_have_archived(peer); });
  return saying(Lack::kDeleted) > 0 ||
         (saying(Lack::kForGood) > 0 &&
          saying(Lack::kForGood) + saying(Lack::kNotReached) == archivers);
}

void Sources::note_progress() {
  stuck_ticks_ = 0;
  trimmed_ = false;
  deleted_.reset();
  lost_until_ = Offset::max();
  lacking_.clear();
  for (Source& source : sources_) source.lack = Lack::kForNow;
  forgive();
}

void Sources::forgive() {
  for (Source& source : sources_) source.tried = false;
}

bool Sources::named(const Peer& peer) const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return std::ranges::count(source.named, peer.address()) != 0;
  });
}

void Sources::review(const Source* serving, bool waiting) {
  if (roster_changes_ != peers_.roster_changes()) follow_roster();
  std::set<const Peer*> wanted;
  size_t answering = 0;
  for (const Source& source : sources_) {
    const Peer& peer = *source.peer;
    if (peer.archiver() ? !waiting : source.rank >= kCopies && !named(peer)) continue;
    wanted.insert(&peer);
    if (!peer.archiver() && peer.connected() && peer.alive()) ++answering;
  }
  stuck_ticks_ = waiting ? stuck_ticks_ + 1 : 0;
  // A recovery may have left an entry on a node that the chain does not name.
  const bool searching =
      stuck_ticks_ > kTicksUntilStuck && !trimmed_ && (serving == nullptr || scouting_ticks_ > 0);
  if (preferred_.size() > kCopies && (answering < kSyncsToCommit || searching)) {
    const size_t first = scouting_ticks_++ / kTicksPerScout * kCopies;
    for (size_t scout = first; scout < first + kCopies; ++scout) {
      Peer& peer = *preferred_[kCopies + scout % (preferred_.size() - kCopies)];
      add(peer);
      wanted.insert(&peer);
    }
  } else {
    scouting_ticks_ = 0;
  }
  std::erase_if(sources_, [&](const Source& source) {
    if (&source == serving || wanted.contains(source.peer)) return false;
    source.peer->send(Unsubscribe{id_});
    return true;
  });
}

}  // namespace halvard::log
