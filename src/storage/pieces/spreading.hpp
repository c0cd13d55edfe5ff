#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/shares/stripe_layout.hpp"

namespace halvard::pieces {

/// The blocks of a batch from `begin` up to, but not including, `end`.
struct PlannedPiece {
  uint32_t begin = 0;
  uint32_t end = 0;
  /// The log node beside the workers that fold most of it, if the stripe's keepers may not be.
  std::string folding_host;
};

/// How many of its stripes are not spare.
size_t own_stripes(const Layout& layout);

/// Whether the log node is beside a node that folds any of the stripe's shares.
bool folds_stripe(const Layout& layout, const std::string& host, size_t stripe);

/// One piece for each of the first so many stripes, or none if the batch goes inline. A usual batch
/// is cut by the shares of its source's own stripes. A large one takes spare stripes too, so that a
/// bank with most of the events loads no host much more than the others. A small one may be a
/// single piece, which ingest then gives to the first shares alone.
std::vector<PlannedPiece> plan_pieces(const Layout& layout, size_t bytes, uint32_t blocks,
                                      uint64_t phase);

}  // namespace halvard::pieces
