#pragma once

#include <map>

#include "tree/frontier.hpp"
#include "tree/peer_group.hpp"

namespace halvard::tree {

/// A parent's side of one route. It passes on each window of each share exactly once and in order,
/// from whichever child delivers it first. When the log has a window that the home child has not
/// delivered in time, a stand-in computes the same shares, until the home keeps up again.
/// A child that answers a probe is only busy. It gets much longer, since a stand-in would repeat
/// its work in a cluster that may have no time to spare. For the same reason, a lane that stays
/// behind goes back to a single child.
class Lane {
 public:
  /// The home and this many stand-ins are subscribed at most.
  static constexpr size_t kMaxStandIns = 2;

  /// `peers` outlives it.
  Lane(Env& env, Route route, const Subscribe& from, PeerGroup& peers, bool stand_in,
       std::function<void(Delta)> on_delta);
  ~Lane();
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  /// The log holds every window before `end`.
  void set_available(Pulse end);
  /// While paused, nothing is passed on and nobody is late.
  void set_paused(bool paused);

  /// Since when it has owed a window without making progress.
  std::optional<Instant> owed_since() const { return owed_since_; }
  /// Whether it has no link, or every child owes it an answer and one of them has for this long.
  bool unanswered_for(Duration duration) const;
  const Route& route() const { return route_; }
  /// The child that stands in, if any does.
  std::optional<Address> stand_in() const;

 private:
  struct Feed {
    std::unique_ptr<Link> link;
    /// When it was opened, or last kept up.
    Instant current_at;
    /// When it was asked something, if it has said nothing since.
    std::optional<Instant> asked_at;
    /// Whether it has ever said anything.
    bool heard = false;
    /// From its last answer to a probe.
    bool stuck = false;
    uint64_t parts = 0;
    /// For how many windows in a row it has kept up.
    uint32_t streak = 0;
  };

  void open(size_t child);
  bool is_silent(const Feed& feed) const;
  void open_stand_in();
  void receive(size_t child, Delta delta);
  void credit(size_t child, const Delta& delta);
  void lose(size_t child);
  void watch(bool progressed);
  void probe();
  /// Probes after `delay`, and judges the answers half a patience later.
  void probe_after(Duration delay);
  bool deserves_time() const;
  void overdue();
  void thin_out();
  void review();

  Env& env_;
  Route route_;
  PeerGroup& peers_;
  bool may_stand_in_;
  std::function<void(Delta)> on_delta_;
  Frontier frontier_;
  Pulse available_;
  bool paused_ = false;
  /// By position in the route; 0 is the home.
  std::map<size_t, Feed> feeds_;
  size_t next_stand_in_ = 0;
  /// Children tried since the last progress.
  uint32_t attempts_ = 0;
  std::optional<Instant> owed_since_;
  /// Since when it has owed some window without a break.
  Instant behind_since_;
  Instant progress_at_;
  /// The child that made that progress.
  size_t fastest_ = 0;
  Instant thrifty_until_;
  /// A child is getting on with a large window, so it is not late before this.
  Instant working_until_;
  Pending deadline_;
  Pending retry_;
  Pending review_;
};

}  // namespace halvard::tree
