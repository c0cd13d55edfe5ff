#pragma once

#include <list>
#include <map>

#include "pipeline/tree/route_reader.hpp"
#include "pipeline/windows/watermarks.hpp"
#include "runtime/role.hpp"

namespace halvard::tree {

/// Collects some shares of one source from the level below. It reads the source's watermarks too,
/// so it can tell a late child from a late source without any heartbeat. If it has share 0, it
/// takes each window's width from the first delta to come, and hears nothing from routes that are
/// idle.
class Gatherer {
 public:
  /// `on_working` hears of each `Working` from a child.
  Gatherer(Context& context, const Subscribe& subscription, PeerGroup& peers,
           const std::function<void(Delta)>& on_delta,
           const std::function<void()>& on_working = {});

  void set_paused(bool paused);
  /// The windows before `pulse`, where one begins, have been counted elsewhere and are not wanted.
  void skip_to(Pulse pulse);
  /// The source has closed every window before this pulse.
  Pulse available() const { return watermarks_.available(); }
  /// When the window that ends at `end` became available, if it is the newest; otherwise now.
  Instant available_at(Pulse end) const {
    return end == available() ? available_at_ : context_.env.now();
  }
  /// The same for any window. One from long ago counts as the oldest that it remembers.
  Instant closed_at(Pulse end) const;
  /// The child that owes the share, and any that stands in for it.
  std::vector<Address> children_for(Share share) const;
  void add_to(Report& report) const;

 private:
  /// The windows before this pulse closed so long ago that they are late, whoever folds them.
  Pulse overdue() const;
  void note_available();
  void note_events(const Record& record);

  Context& context_;
  uint32_t share_count_;
  Instant available_at_;
  std::map<Pulse, Instant> closed_at_;
  bool paused_ = false;
  std::list<RouteReader> route_readers_;
  Watermarks watermarks_;
};

}  // namespace halvard::tree
