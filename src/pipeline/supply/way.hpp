#pragma once

#include "pipeline/supply/messages.hpp"

namespace halvard::supply {

/// One way by which a node gets some shares' windows, in order.
class Way {
 public:
  virtual ~Way() = default;
  /// The next window or part, or null if it has not come.
  virtual const CutWindow* front() = 0;
  /// Those of `front`, with their tables. Null until they are there.
  virtual std::shared_ptr<const Settings> settings() = 0;
  virtual CutWindow pop() = 0;
  virtual void ask_for_excuse() {}
  /// As in `MayPostpone`.
  virtual void let_postpone(bool /*may*/) {}
};

struct WayEvents {
  /// It may have something new. This must not destroy it.
  std::function<void()> on_change;
  /// No more will come. This destroys it.
  std::function<void(bool left_behind)> on_end;
  /// No other way would be quicker.
  std::function<void()> on_excuse;
};

std::unique_ptr<Way> ask_follower(Context& context, const Address& follower, const Follow& request,
                                  WayEvents events);

/// The node reads the log itself. Unless `by_name`, it fetches every byte, and its tasks carry
/// them.
std::unique_ptr<Way> read_alone(Context& context, const Follow& request, bool by_name,
                                std::function<void()> on_change);

}  // namespace halvard::supply
