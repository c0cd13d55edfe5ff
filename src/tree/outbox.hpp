#pragma once

#include <map>

#include "runtime/env.hpp"
#include "tree/frontier.hpp"

namespace halvard::tree {

/// A child's side of one subscription. It sums the pieces of each window and sends them up, every
/// share's windows in order. A late piece is waited for only briefly, and then travels by itself.
class Outbox {
 public:
  /// Past this backlog, the child stops producing until the link has drained.
  static constexpr size_t kMaxBacklogBytes = size_t{1} << 20;

  /// `on_broken` is called from a timer if pieces cannot be summed; the subscription must then end.
  /// `on_flow` is called when `congested` or `held_windows` may have changed.
  Outbox(Env& env, Link& parent, const Subscribe& subscription, Duration hold,
         std::function<void()> on_broken, std::function<void()> on_flow);

  /// Each share's window is added once. Windows may come in any order.
  /// The hold counts from `available_at`, when the log was known to have the whole window.
  void add(Delta piece, Instant available_at);
  bool congested() const { return parent_.backlog_bytes() > kMaxBacklogBytes; }
  /// How many windows have pieces waiting.
  size_t held_windows() const { return held_.size(); }

 private:
  struct Held {
    std::vector<Delta> pieces;
    Instant due;
  };

  void flush();
  void send(std::span<Delta> pieces);

  Env& env_;
  Link& parent_;
  Duration hold_;
  std::function<void()> on_broken_;
  std::function<void()> on_flow_;
  Frontier sent_;
  std::map<Pulse, Held> held_;
  Pending timer_;
  Instant timer_due_;
  Pending breaking_;
};

}  // namespace halvard::tree
