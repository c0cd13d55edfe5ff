#pragma once

#include <optional>
#include <span>
#include <vector>

#include "formats/log_entry.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {

/// What a reader wants of one piece.
struct Portion {
  uint32_t stripe = 0;
  std::vector<BlockRange> ranges;
  /// For each range, which of the reader's parts it belongs to.
  std::vector<size_t> parts;
};

/// Where the blocks of `slice` lie, in the order of the stripes. A share has the same blocks as if
/// the batch were inline, however it was cut. The slice's shares are in rising order.
std::vector<Portion> portions_of(std::span<const Listed> pieces, uint64_t phase,
                                 const log::Slice& slice);

/// The blocks of each range. Empty if the ranges overlap, or do not lie within the entry.
std::vector<Bytes> cut_ranges(const log::Entry& entry, std::span<const BlockRange> ranges);

}  // namespace halvard::pieces
