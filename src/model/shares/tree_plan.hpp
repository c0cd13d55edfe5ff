#pragma once

#include <span>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "model/shares/share_set.hpp"
#include "runtime/env.hpp"

namespace halvard::tree {

/// Shares of one source that one child sums, and the children that could.
struct Route {
  ShareSet set;
  /// Their home first, and then the stand-ins in the order in which to try them.
  std::vector<Address> children;
};

enum class Level { kNodes, kMergers };

/// The worker whose home a share is. Any worker can compute any share: the plan only spreads the
/// load, so processes that disagree about it still count exactly.
uint32_t home_worker(const Instrument& instrument, SourceIndex source, uint32_t count, Share share);

inline uint32_t merger_of_node(const ProcessCounts& counts, uint32_t node) {
  return node * counts.mergers / counts.nodes;
}

/// Splits `set` by its homes among the processes of `level`. `stripes` has the nodes of each of the
/// source's stripes, if it has any, and each of their pieces has so many `copies`.
std::vector<Route> routes(const Instrument& instrument, const ShareSet& set, Level level,
                          std::span<const std::vector<uint32_t>> stripes = {}, uint32_t copies = 0);

/// The level that the roots gather from.
inline Level top_level(const Instrument& instrument) {
  return instrument.processes.mergers > 0 ? Level::kMergers : Level::kNodes;
}

/// Whether `set`, from a peer, names shares of one of the instrument's event sources.
bool is_valid(const Instrument& instrument, const ShareSet& set);

inline bool is_one_share(const Instrument& instrument, const ShareSet& set) {
  return is_valid(instrument, set) && set.shares.size() == 1;
}

}  // namespace halvard::tree
