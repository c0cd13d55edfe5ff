#pragma once

#include <deque>
#include <list>

#include "pipeline/tree/frontier.hpp"
#include "pipeline/tree/peer_group.hpp"

namespace halvard::tree {

/// A parent's side of one route. It passes on each window of each share exactly once and in order,
/// from whichever child delivers it first. The home child is always subscribed, so that its
/// workers' totals stay whole. When a window is late, a hedge subscribes a stand-in too, which
/// stays until the home keeps up again. A window in which all its shares are idle comes from no
/// child, if it is one that the subscription is told of.
class RouteReader {
 public:
  /// The home and this many stand-ins are subscribed at most.
  static constexpr size_t kMaxStandIns = 2;
  /// A home that a stand-in has had to cover for must be in time for so many windows before it is
  /// left alone. Hosts are slow in bursts, and each burst that finds no stand-in costs a hedge.
  static constexpr uint32_t kWindowsToReturn = 10;

  /// With more idle windows than this behind one that it owes, it asks its children for them.
  static constexpr size_t kMaxIdleWindows = 4096;

  struct Events {
    std::function<void(Delta)> on_delta;
    /// If set, it hears of each `Working`.
    std::function<void()> on_working;
  };

  /// `peers` outlives it.
  RouteReader(Env& env, Route route, const Subscribe& from, PeerGroup& peers, bool stand_in,
              Events events);
  ~RouteReader();
  RouteReader(const RouteReader&) = delete;
  RouteReader& operator=(const RouteReader&) = delete;

  /// The log holds every window before `end`. Those before `overdue` are late whoever folds them.
  void set_available(Pulse end, Pulse overdue = {});
  /// While paused, nothing is passed on and nobody is late.
  void set_paused(bool paused);
  /// No window before `pulse` is wanted any more.
  void skip_to(Pulse pulse);

  /// Takes the width of the next window from `told_from` on, from any route's delta. If its shares
  /// are idle there and it is their turn, they join that delta.
  void tell(Delta& delta);
  /// A record of this pulse has events for so many shares. It only tells who is late.
  void note_events(Pulse pulse, uint32_t width);

  /// For how long it has owed a window without making progress.
  Duration stalled_for() const { return hedge_ ? env_.now() - waiting_since_ : Duration{}; }
  const Route& route() const { return route_; }
  /// The child that stands in, if any does and windows are coming.
  std::optional<Address> stand_in() const;
  /// Whether the home is away, or has been late for more than one burst's worth of windows.
  bool is_home_unwell() const { return !has(0) || late_windows_ >= kWindowsToReturn; }

 private:
  /// Of so many windows it remembers when they became available. Older ones count as the oldest.
  static constexpr size_t kMaxAvailable = 64;

  struct Feed {
    /// Its position in the route; 0 is the home.
    size_t child = 0;
    std::unique_ptr<Link> link;
    /// It has sent, or been told to skip, all before this.
    Pulse next;
    /// It follows windows whose widths are not known yet. The link is not read meanwhile.
    std::optional<Delta> early;
  };

  void open(size_t child);
  void close(size_t child);
  bool has(size_t child) const;
  void lose(size_t child);
  void ask_another();
  void say_overdue();
  /// Another node has found this one late.
  void doubt(const Address& child);
  void receive(Feed& feed, Delta delta);
  void note_home(bool late);
  bool is_next_idle() const { return !idle_.empty() && idle_.front().begin == frontier_.lowest(); }
  /// Whether the next window is known to need a child's delta.
  bool needs_child() const;
  bool is_early(const Delta& delta) const;
  /// Its last window was idle, and the next may be. So it says nothing about who else is late.
  bool is_dozing() const { return was_idle_ && !needs_child(); }
  /// Returns the shares that it has moved on.
  std::vector<Share> pass_idle();
  /// Passes on one idle window or early delta, if it can.
  void go_on();
  void go_on_soon();
  void on_progress();
  void watch();

  /// How long ago the window that holds `pulse` became available, or zero if it has not.
  Duration age_of(Pulse pulse) const;
  /// That of the window that it owes, or of its last one if that took longer.
  Duration delay() const {
    return std::max(last_delay_, needs_child() ? age_of(frontier_.lowest()) : Duration{});
  }
  bool trails_siblings(Duration age) const;
  bool is_late(Pulse pulse) const;
  bool in_backlog() const;

  Env& env_;
  Route route_;
  PeerGroup& peers_;
  bool may_stand_in_;
  Events events_;
  Frontier frontier_;
  /// It has been told the widths of the windows between these two. Those that are idle wait here,
  /// as deltas without shares.
  Pulse told_from_;
  Pulse told_end_;
  std::deque<Delta> idle_;
  bool was_idle_;
  /// One past the newest pulse that has events for it, as far as it has heard.
  Pulse busy_until_;
  /// When the log was first known to hold all before each of these pulses, in rising order.
  std::deque<std::pair<Pulse, Instant>> available_;
  Pulse overdue_;
  bool paused_ = false;
  /// The stand-ins are in the order in which they were asked.
  std::list<Feed> feeds_;
  /// Stand-ins asked since a window was last in time, so that a route reader of slow ones moves on.
  size_t asked_ = 0;
  /// Links lost since the last progress.
  size_t lost_ = 0;
  uint32_t home_redials_ = 0;
  uint32_t windows_to_return_ = 0;
  /// For how many windows the home has been late since it was last left alone.
  uint32_t late_windows_ = 0;
  Duration last_delay_{};
  Instant progress_at_;
  Instant waiting_since_;
  /// Until then, it is not late unless it trails its siblings.
  Instant shared_until_;
  /// A child is getting on with a large window, so it is not late before this.
  Instant working_until_;
  /// Present while it owes a window.
  std::optional<Hedge> hedge_;
  Pending redialling_;
  Pending going_on_;
};

}  // namespace halvard::tree
