#pragma once

#include <algorithm>
#include <vector>

#include "base/codec.hpp"

namespace halvard {

/// Some shares of one source's stream. A share's number means nothing without the count that the
/// stream is cut into, so the two always travel together.
struct ShareSet {
  SourceIndex source = 0;
  uint32_t count = 1;
  /// In rising order.
  std::vector<Share> shares;

  static ShareSet all(SourceIndex source, uint32_t count) {
    ShareSet set{source, count};
    for (Share share; share.value < count; ++share) set.shares.push_back(share);
    return set;
  }
  ShareSet with(std::vector<Share> others) const { return {source, count, std::move(others)}; }
  auto operator<=>(const ShareSet&) const = default;
  MSGPACK_DEFINE(source, count, shares)
};

}  // namespace halvard
