#pragma once

#include <algorithm>
#include <map>

#include "formats/tree_messages.hpp"

namespace halvard::tree {

/// For each of some shares, the first pulse not yet counted. It decides what may be added.
class Frontier {
 public:
  enum class Fit {
    /// The next window of every share that it names.
    kNext,
    /// Already counted for every one of them.
    kDuplicate,
    /// Anything else. A sum hides its parts, so none of it can be used.
    kUnusable,
  };

  explicit Frontier(const Subscribe& subscription) {
    for (size_t i = 0; i < subscription.frontier.size(); ++i) {
      next_[subscription.set.shares[i]] = subscription.frontier[i];
    }
    for (const auto& [share, next] : next_) ++shares_at_[next];
  }

  Fit fit(const Delta& delta) const {
    size_t next = 0;
    size_t counted = 0;
    for (const Share share : delta.shares) {
      const auto found = next_.find(share);
      if (found == next_.end()) return Fit::kUnusable;
      next += found->second == delta.begin ? 1 : 0;
      counted += found->second >= delta.end ? 1 : 0;
    }
    if (delta.shares.empty() || delta.end <= delta.begin) return Fit::kUnusable;
    if (next == delta.shares.size()) return Fit::kNext;
    return counted == delta.shares.size() ? Fit::kDuplicate : Fit::kUnusable;
  }

  void advance(const Delta& delta) {
    for (const Share share : delta.shares) move(next_.at(share), delta.end);
  }

  void skip_to(Pulse pulse) {
    for (auto& [share, next] : next_) move(next, std::max(next, pulse));
  }

  Pulse of(Share share) const { return next_.at(share); }
  Pulse lowest() const { return shares_at_.begin()->first; }
  size_t count_at(Pulse pulse) const {
    const auto found = shares_at_.find(pulse);
    return found == shares_at_.end() ? 0 : found->second;
  }

  Subscribe subscription(const ShareSet& set) const {
    Subscribe request{set};
    for (const Share share : set.shares) request.frontier.push_back(of(share));
    return request;
  }

 private:
  void move(Pulse& next, Pulse to) {
    ++shares_at_[to];
    if (--shares_at_[next] == 0) shares_at_.erase(next);
    next = to;
  }

  std::map<Share, Pulse> next_;
  /// How many shares stand at each pulse.
  std::map<Pulse, size_t> shares_at_;
};

}  // namespace halvard::tree
