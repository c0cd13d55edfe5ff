#pragma once

#include <gtest/gtest.h>

#include "system/cluster.hpp"

namespace halvard::system {

struct Cost {
  Duration longest_wait{};
  Duration longest_gap{};
  std::set<std::string> missing;
};

/// Finishes and judges the cluster. The cost is of the windows that close after `since`.
inline Cost cost_of(Cluster& cluster, Instant since = {}) {
  EXPECT_TRUE(cluster.finish(30s));
  const auto arrivals = cluster.arrivals();
  EXPECT_EQ(cluster.verdict(), std::vector<std::string>{});
  Cost cost;
  std::optional<Instant> previous;
  for (const auto& [at, frame] : arrivals) {
    const Instant closed = cluster.closed_at(frame.window);
    if (closed < since) continue;
    if (frame.complete) cost.longest_wait = std::max(cost.longest_wait, at - closed);
    cost.longest_gap = std::max(cost.longest_gap, at - previous.value_or(at));
    cost.missing.insert(frame.missing.begin(), frame.missing.end());
    previous = at;
  }
  return cost;
}

}  // namespace halvard::system
