#pragma once

#include <functional>

#include "formats/tree_messages.hpp"
#include "model/shares/tree_plan.hpp"
#include "pipeline/tree/spare_links.hpp"
#include "runtime/durations.hpp"
#include "runtime/hedge.hpp"

namespace halvard::tree {

class RouteReader;

/// What the route readers of one parent share. Each of them is judged late against the others.
struct PeerGroup {
  /// Enough for the route readers of several hosts that fail together.
  static constexpr double kSavedHedges = 32;

  explicit PeerGroup(Level of)
      : level(of), usual(of == Level::kNodes ? kLeastWaitForNode : kLeastWaitForMerger, kSilence) {}

  Level level;
  /// If set, a child whose next delta fails this is replaced, as if its link had closed.
  std::function<bool(const Delta&)> accepts;
  Patience usual;
  HedgeBudget budget{kSavedHedges};
  SpareLinks spares;
  std::vector<RouteReader*> route_readers;
};

}  // namespace halvard::tree
