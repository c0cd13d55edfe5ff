#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace halvard {

/// When one source's events of one window were stamped, and when they arrived. A sum has only that
/// of its latest window with events.
struct Trail {
  /// By ID from `begin`, a number of events. It stops at `kMost`.
  using Events = std::vector<uint8_t>;
  static constexpr uint64_t kMost = UINT8_MAX;
  /// Only a window of skipped IDs is longer, and its later stamps are left out.
  static constexpr uint64_t kMostStamps = 1024;

  Pulse begin;
  Events stamped;
  /// Those with an earlier stamp that arrived during that ID or later. It may outlast the window.
  Events reached;

  void add(Events& counts, Pulse id, uint64_t events) const {
    counts.resize(std::max<size_t>(counts.size(), id - begin + 1));
    counts[id - begin] = static_cast<uint8_t>(std::min(counts[id - begin] + events, kMost));
  }
  uint64_t at(const Events& counts, Pulse id) const {
    return id >= begin && id - begin < counts.size() ? counts[id - begin] : 0;
  }
  Trail& operator+=(const Trail& more) {
    if (more.begin > begin) return *this = more;
    if (more.begin < begin) return *this;
    for (size_t id = 0; id < more.stamped.size(); ++id) add(stamped, begin + id, more.stamped[id]);
    for (size_t id = 0; id < more.reached.size(); ++id) add(reached, begin + id, more.reached[id]);
    return *this;
  }
  MSGPACK_DEFINE(begin, stamped, reached)
};

}  // namespace halvard
