#pragma once

// An archiver keeps the orders that were given last as they are. Older ones are folded into a few
// summaries, which say only which pulses and which runs were deleted, and by whom. The result
// depends on the set of orders alone, so archivers agree on it however they came to know them.

#include "storage/archive/deletions.hpp"

namespace halvard::archive {

/// So many are kept as they were given, besides those that are never folded.
inline constexpr size_t kOrdersKept = 512;

/// Whether it could be folded. A write-off never is, nor an order that may still stand, nor
/// the only word of some late events.
inline bool is_foldable(const Deletion& one) {
  return one.stream.empty() && !one.summary && !one.standing &&
         (!one.late || one.late->unfiled.empty());
}

/// Adds an order or a summary to the summaries among `all`, which stays in the order of its keys.
/// Returns whether that has told them anything new.
bool fold(const Deletion& one, std::vector<Deletion>& all);

/// One plain order for each range of a summary, or else the order itself.
std::vector<Deletion> unfolded(const Deletion& one);

}  // namespace halvard::archive
