#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <span>

#include "runtime/env.hpp"

namespace halvard {

/// Says which peers have lately been slow, so that new work passes them over. A peer is judged
/// against the others, so in an overload none is slow. It learns from the work itself.
class PeerDelays {
 public:
  /// No delay counts as longer, so a peer is forgiven a few half lives after any outage.
  static constexpr Duration kLongest = 200ms;
  static constexpr Duration kHalfLife = 1s;
  /// Unanswered requests that are timed, for each peer.
  static constexpr size_t kMaxOwed = 64;

  /// A peer that answers within `quick` is never slow.
  PeerDelays(const Env& env, Duration quick) : env_(env), quick_(quick) {}

  /// Requests are numbered in rising order, and an answer stands for all the earlier ones.
  void asked(const Address& peer, uint64_t request);
  void answered(const Address& peer, uint64_t request);
  /// Work that it was to pass on to others took this long.
  void passed_on(const Address& peer, Duration delay) { observe(peers_[peer], delay); }
  /// It has refused, or its link has gone.
  void failed(const Address& peer);

  /// Whether it has answered an earlier request since then.
  bool moved_since(const Address& peer, uint64_t request, Instant since) const;
  /// For how long it has owed an answer without giving any.
  Duration silence(const Address& peer) const;
  /// The age of its oldest unanswered request, or zero.
  Duration owing_for(const Address& peer) const;
  /// Its recent peak, or for how long it has owed an answer. Zero for one that was never asked.
  Duration delay(const Address& peer) const;
  /// Those of `peers` whose delay is over twice the median's.
  std::set<Address> slow(std::span<const Address> peers) const;

 private:
  struct History {
    std::deque<std::pair<uint64_t, Instant>> owed;
    std::optional<uint64_t> newest_answer;
    Instant answered_at;
    Duration peak{};
    Instant peak_at;
  };

  Duration peak(const History& history) const;
  void observe(History& history, Duration delay) const;

  const Env& env_;
  Duration quick_;
  std::map<Address, History> peers_;
};

}  // namespace halvard
