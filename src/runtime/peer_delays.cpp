#include "runtime/peer_delays.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

namespace halvard {

void PeerDelays::asked(const Address& peer, uint64_t request) {
  History& history = peers_[peer];
  const bool known = history.newest_answer >= request ||
                     (!history.owed.empty() && history.owed.back().first >= request);
  if (!known && history.owed.size() < kMaxOwed) history.owed.emplace_back(request, env_.now());
}

void PeerDelays::answered(const Address& peer, uint64_t request) {
  History& history = peers_[peer];
  history.answered_at = env_.now();
  history.newest_answer = std::max(history.newest_answer.value_or(0), request);
  for (auto& owed = history.owed; !owed.empty() && owed.front().first <= request;
       owed.pop_front()) {
    observe(history, env_.now() - owed.front().second);
  }
}

void PeerDelays::failed(const Address& peer) {
  History& history = peers_[peer];
  history.owed.clear();
  observe(history, kLongest);
}

bool PeerDelays::moved_since(const Address& peer, uint64_t request, Instant since) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.answered_at > since &&
         found->second.newest_answer < request;
}

Duration PeerDelays::silence(const Address& peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || found->second.owed.empty()) return {};
  return env_.now() - std::max(found->second.owed.front().second, found->second.answered_at);
}

std::set<Address> PeerDelays::slow(std::span<const Address> peers) const {
  if (peers.empty()) return {};
  std::vector<Duration> delays;
  delays.reserve(peers.size());
  for (const Address& peer : peers) delays.push_back(delay(peer));
  std::vector<Duration> ordered = delays;
  const auto median = ordered.begin() + static_cast<ptrdiff_t>((ordered.size() - 1) / 2);
  std::ranges::nth_element(ordered, median);
  std::set<Address> found;
  for (size_t i = 0; i < peers.size(); ++i) {
    if (delays[i] > std::max(quick_, 2 * *median)) found.insert(peers[i]);
  }
  return found;
}

Duration PeerDelays::peak(const History& history) const {
  const double halvings = to_seconds(env_.now() - history.peak_at) / to_seconds(kHalfLife);
  return std::chrono::duration_cast<Duration>(history.peak * std::exp2(-halvings));
}

Duration PeerDelays::owing_for(const Address& peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || found->second.owed.empty()) return {};
  return env_.now() - found->second.owed.front().second;
}

Duration PeerDelays::delay(const Address& peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return {};
  return std::max(peak(found->second), std::min(owing_for(peer), kLongest));
}

void PeerDelays::observe(History& history, Duration delay) const {
  history.peak = std::max(peak(history), std::min(delay, kLongest));
  history.peak_at = env_.now();
}

}  // namespace halvard
