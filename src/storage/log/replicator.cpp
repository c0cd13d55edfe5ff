#include "storage/log/replicator.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "formats/log_slicing.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::log {
namespace {

/// How much of one stream a member may leave unanswered before it is sent no more.
constexpr size_t kMaxInFlightBytes = size_t{16} << 20;
constexpr uint32_t kStallTicks = 3;
/// With more than this uncommitted, a commit point is always held, so that readers get large
/// batches.
constexpr size_t kBacklogEntries = 64;

}  // namespace

Replicator::Replicator(Peers& peers, uint64_t owner, store::SegmentId segment, Offset next)
    : peers_(peers),
      owner_(owner),
      segment_(std::move(segment)),
      committed_(next),
      offered_(next),
      announced_(next) {}

void Replicator::use(const Quorum& quorum) {
  std::vector<Replica> replicas;
  for (const Member& member : quorum) {
    used_boots_[member.address] = member.boot;
    const auto kept = std::ranges::find(replicas_, member, &Replica::member);
    replicas.push_back(kept != replicas_.end()
                           ? *kept
                           : Replica{.member = member, .peer = peers_.find(member.address)});
  }
  quorum_ = quorum;
  replicas_ = std::move(replicas);
  for (Replica& replica : replicas_) send_to(replica);
}

Offset Replicator::append(Entry entry) {
  entry.offset = committed_ + uncommitted_.size();
  HALVARD_CHECK(well_formed(entry));
  uncommitted_bytes_ += weight(entry);
  seat_.join(entry.wakes);
  return uncommitted_.emplace_back(std::move(entry)).offset;
}

void Replicator::offer() {
  offered_ = next();
  const Instant now = peers_.env().now();
  brisk_ = appended_at_ && now - *appended_at_ < kCommitHold;
  appended_at_ = now;
  if (uncommitted_.size() <= kBacklogEntries) return announce(false);
  for (Replica& replica : replicas_) send_to(replica);
}

void Replicator::announce(bool held) {
  announced_ = committed_;
  unannounced_bytes_ = 0;
  announcement_.cancel();
  for (Replica& replica : replicas_) send_to(replica, held);
}

void Replicator::send_to(Replica& replica, bool held) {
  HALVARD_CHECK(announced_ <= committed_ && committed_ <= offered_ && offered_ <= next());
  if (!replica.reachable() || replica.in_flight_bytes >= kMaxInFlightBytes) return;
  if (succeeded_.contains(replica.member)) return;
  std::vector<Entry> entries;
  size_t bytes = 0;
  const auto send_run = [&] {
    if (entries.empty()) return;
    Run run{owner_, segment_, replica.member.boot, std::exchange(entries, {})};
    if (std::exchange(replica.commit_sent, announced_) < announced_) {
      run.committed = announced_;
      run.woken = woken_;
    }
    peers_.round().send(*replica.peer, std::move(run), std::exchange(bytes, 0));
  };
  replica.next_to_send = std::max(replica.next_to_send, committed_);
  // A node's reserve is not spent on events while the other two can commit them.
  const bool spared = !replica.peer->status().room && has_room() && !stalled();
  for (; replica.next_to_send < offered_ && replica.in_flight_bytes < kMaxInFlightBytes;
       ++replica.next_to_send) {
    const Entry& entry = uncommitted_[replica.next_to_send - committed_];
    const bool skipped = (spared && !entry.block_ends.empty()) ||
                         contains(replica.synced, entry.offset) ||
                         replica.in_flight.contains(entry.offset);
    if (skipped || bytes + weight(entry) > Round::kMessageBytes) send_run();
    if (skipped) continue;
    bytes += replica.in_flight[entry.offset] = weight(entries.emplace_back(entry));
    replica.in_flight_bytes += weight(entry);
  }
  send_run();
  if (std::exchange(replica.commit_sent, announced_) < announced_) {
    replica.peer->send(Commit{segment_, announced_, woken_, held});
  }
}

bool Replicator::on_stored(const Peer& peer, const Stored& stored) {
  const auto from = std::ranges::find(replicas_, &peer, &Replica::peer);
  if (from == replicas_.end() || stored.epoch != segment_.epoch) return false;
  auto sent = from->in_flight.lower_bound(stored.offset);
  const auto answered = [&] { return sent != from->in_flight.end() && sent->first < stored.end(); };
  if (!answered()) return false;
  for (; answered(); sent = from->in_flight.erase(sent)) {
    from->in_flight_bytes -= sent->second;
    if (stored.synced && sent->first >= committed_) insert(from->synced, sent->first);
  }
  from->silence = {};

  const Offset before = committed_;
  const auto has_next = [&](const Replica& replica) {
    return contains(replica.synced, committed_);
  };
  while (std::cmp_greater_equal(std::ranges::count_if(replicas_, has_next), kSyncsToCommit)) {
    // No member can vouch for an entry that it was never sent.
    HALVARD_CHECK(committed_ < offered_);
    ++committed_;
    if (uncommitted_.front().wakes) woken_ = committed_;
    unannounced_bytes_ += uncommitted_.front().body.size();
    uncommitted_bytes_ -= weight(uncommitted_.front());
    uncommitted_.pop_front();
    ticks_without_commit_ = 0;
  }
  HALVARD_CHECK(!uncommitted_.empty() || uncommitted_bytes_ == 0);
  HALVARD_CHECK(!from->in_flight.empty() || from->in_flight_bytes == 0);
  for (Replica& replica : replicas_) {
    std::erase_if(replica.synced, [&](const auto& range) { return range.end <= committed_; });
  }
  const bool due = !brisk_ || woken_ > announced_ || unannounced_bytes_ >= kMaxPiledBytes;
  if (due && uncommitted_.size() <= kBacklogEntries) {
    announce(false);
  } else {
    if (announced_ < committed_ && !announcement_.waiting()) {
      announcement_ = peers_.env().after(kCommitHold, [this] { announce(true); });
    }
    for (Replica& replica : replicas_) send_to(replica);
  }
  return committed_ != before;
}

void Replicator::on_link_change(const Peer& peer) {
  const auto replica = std::ranges::find(replicas_, &peer, &Replica::peer);
  if (replica == replicas_.end()) return;
  *replica = {.member = replica->member, .peer = replica->peer, .synced = replica->synced};
  for (Replica& each : replicas_) send_to(each);
}

std::optional<Succession> Replicator::succession_at(const Peer& peer) {
  const auto used = used_boots_.find(peer.address());
  const uint64_t boot = peer.status().boot;
  if (used == used_boots_.end() || boot == 0 || boot == used->second) return std::nullopt;
  const Member earlier{peer.address(), used->second};
  return Succession{owner_, earlier.boot, succeeded_.try_emplace(earlier, offered_).first->second};
}

void Replicator::tick() {
  ticks_without_commit_ = uncommitted_.empty() ? 0 : ticks_without_commit_ + 1;
  for (Replica& replica : replicas_) {
    const bool passed = !replica.in_flight.empty() && replica.in_flight.begin()->first < committed_;
    if (passed || !replica.peer->connected()) replica.silence += kLazyHold;
    replica.next_to_send = committed_;
    send_to(replica);
  }
}

Offset Replicator::synced_once() const {
  Offset end = committed_;
  for (const Replica& replica : replicas_) end = std::max(end, run_end(replica.synced, committed_));
  return end;
}

std::vector<Address> Replicator::lacking_next() const {
  std::vector<Address> lacking;
  for (const Replica& replica : replicas_) {
    if (!contains(replica.synced, committed_)) lacking.push_back(replica.member.address);
  }
  return lacking;
}

std::vector<Address> Replicator::silent_for(Duration limit) const {
  std::vector<Address> silent;
  for (const Replica& replica : replicas_) {
    if (replica.silence > limit) silent.push_back(replica.member.address);
  }
  return silent;
}

bool Replicator::stalled() const {
  return ticks_without_commit_ >= kStallTicks;
}

bool Replicator::has_room() const {
  const auto roomy = std::ranges::count_if(
      replicas_, [](const Replica& replica) { return replica.peer->status().room; });
  return std::cmp_greater_equal(roomy, kSyncsToCommit);
}

std::string Replicator::trouble() const {
  if (!stalled()) return {};
  std::vector<std::string> reasons;
  for (const Replica& replica : replicas_) {
    if (contains(replica.synced, committed_)) continue;
    const Peer& peer = *replica.peer;
    const char* reason = "is slow";
    if (!peer.status().room) reason = "has a full disk";
    if (peer.status().failed) reason = "has a failed disk";
    if (peer.status().boot != replica.member.boot) reason = "has restarted";
    if (!peer.connected() || !peer.alive()) reason = "does not answer";
    reasons.push_back(fmt::format("{} {}", peer.address(), reason));
  }
  return fmt::format("it needs {}, and {}", peers_.two_witnesses(), fmt::join(reasons, " and "));
}

}  // namespace halvard::log
