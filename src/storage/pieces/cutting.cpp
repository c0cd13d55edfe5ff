#include "storage/pieces/cutting.hpp"

#include <algorithm>

#include "formats/log_slicing.hpp"

namespace halvard::pieces {

std::vector<Portion> portions_of(std::span<const Listed> pieces, uint64_t phase,
                                 const log::Slice& slice) {
  uint32_t total = 0;
  for (const Listed& piece : pieces) total += piece.blocks;
  std::vector<BlockRange> wanted;
  if (slice.whole) wanted.push_back({0, total});
  for (const Share share : slice.whole ? std::span<const Share>() : slice.shares) {
    wanted.push_back({log::first_block(total, phase, share, slice.share_count),
                      log::first_block(total, phase, share + 1, slice.share_count)});
  }

  std::vector<Portion> portions;
  uint32_t first = 0;
  for (uint32_t stripe = 0; stripe < pieces.size(); first += pieces[stripe++].blocks) {
    Portion portion{stripe};
    for (size_t part = 0; part < wanted.size(); ++part) {
      const uint32_t begin = std::max(wanted[part].begin, first);
      const uint32_t end = std::min(wanted[part].end, first + pieces[stripe].blocks);
      if (begin >= end) continue;
      portion.ranges.push_back({begin - first, end - first});
      portion.parts.push_back(part);
    }
    if (!portion.ranges.empty()) portions.push_back(std::move(portion));
  }
  return portions;
}

std::vector<Bytes> cut_ranges(const log::Entry& entry, std::span<const BlockRange> ranges) {
  std::vector<Bytes> parts;
  uint32_t reached = 0;
  for (const BlockRange& range : ranges) {
    if (range.begin < reached || range.end < range.begin || range.end > entry.block_ends.size()) {
      return {};
    }
    reached = range.end;
    parts.push_back(log::blocks_between(entry.body, entry.block_ends, range.begin, range.end));
  }
  return parts;
}

}  // namespace halvard::pieces
