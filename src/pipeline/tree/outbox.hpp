#pragma once

#include <map>

#include "pipeline/tree/frontier.hpp"
#include "runtime/env.hpp"

namespace halvard::tree {

/// The last sum that a node made. Its parents mostly want the same one, just after each other.
struct LastSum {
  ShareSet set;
  Pulse begin;
  /// Tells it from the sum of another fold, which a parent may have asked for in its place.
  int64_t folded_ns = 0;
  Packet packet;
};

/// A child's side of one subscription. It sums the pieces of each window and sends them up, every
/// share's windows in order. A late piece is waited for only briefly, and then travels with any
/// others that are about as late.
class Outbox {
 public:
  /// Past this backlog, the child stops producing until the link has drained.
  static constexpr size_t kMaxBacklogBytes = size_t{1} << 20;

  /// `on_broken` is called from a timer if pieces cannot be summed; the subscription must then end.
  Outbox(Env& env, Link& parent, const Subscribe& subscription, Duration hold,
         std::function<void()> on_broken,
         std::shared_ptr<LastSum> last_sum = std::make_shared<LastSum>());

  /// Windows may come in any order. A piece that it has had before is ignored.
  /// The hold counts from `available_at`, when the log was known to have the whole window.
  void add(Delta piece, Instant available_at);
  void skip_to(Pulse pulse);
  void say_working();
  bool congested() const { return parent_.backlog_bytes() > kMaxBacklogBytes; }
  /// Whether the parent wants nothing of an idle window that begins there.
  bool is_told(Pulse begin) const { return begin >= told_from_; }
  /// The first pulse that it has not sent for every share.
  Pulse next() const { return sent_.lowest(); }

 private:
  struct Held {
    std::vector<Delta> pieces;
    /// In all the pieces.
    size_t shares = 0;
    Instant due;
  };

  void flush();
  void flush(Pulse begin, Held& held);
  void send(std::span<Delta> pieces);

  Env& env_;
  Link& parent_;
  Duration hold_;
  std::function<void()> on_broken_;
  /// The subscription's source and count.
  ShareSet cut_;
  Share first_share_;
  Pulse told_from_;
  std::shared_ptr<LastSum> last_sum_;
  Frontier sent_;
  std::map<Pulse, Held> held_;
  Pending timer_;
  Instant timer_due_;
  Pending breaking_;
};

}  // namespace halvard::tree
