#pragma once

#include <functional>

#include "runtime/patience.hpp"
#include "tree/deadlines.hpp"
#include "tree/messages.hpp"
#include "tree/plan.hpp"

namespace halvard::tree {

/// The lanes of one parent, against which each of them is judged late.
struct PeerGroup {
  explicit PeerGroup(Level of) : level(of) {}

  /// When most are waiting, the cause is likely shared, and stand-ins would only add to the load.
  bool mostly_owing() const { return lanes > 2 && 2 * owing > lanes; }

  Level level;
  Patience patience{kChildDeadline, kLongestDeadline};
  /// If set, a child whose next delta fails this is replaced, as if its link had closed.
  std::function<bool(const Delta&)> accepts;
  /// A lane that is this many pulses behind has a backlog, and gains little from haste.
  uint64_t backlog_pulses = std::numeric_limits<uint64_t>::max();
  size_t lanes = 0;
  size_t owing = 0;
  /// As in `Alive`, over all the lanes' children.
  uint64_t parts = 0;
};

}  // namespace halvard::tree
