#include "storage/pieces/spreading.hpp"

#include <algorithm>

#include "formats/log_slicing.hpp"

namespace halvard::pieces {
namespace {

/// From this size, a batch that is too small to cut goes as one piece. Inline it would cross the
/// network three times or more, and be written five times.
constexpr size_t kLeastUncutBytes = size_t{16} << 10;

/// Whether each node has a log node beside it, so that the first stripe's keepers fold such a
/// piece. On one machine no port would be spared, and the pieces' syncs cost more than their bytes
/// save. See journal/one-piece-for-a-quiet-batch.md.
bool takes_uncut(const Layout& layout) {
  return layout.copies == kQuorum && !layout.folding.empty();
}

/// Even pieces, but that a cut moves by under half a piece to where another host's shares begin.
std::vector<PlannedPiece> spread(const Layout& layout, size_t count, uint32_t blocks,
                                 uint64_t phase) {
  std::vector<uint32_t> starts;
  starts.reserve(layout.folding.size());
  for (const FoldingHost& run : layout.folding)
    starts.push_back(log::first_block(blocks, phase, run.first_share, layout.shares));
  const auto cut_before = [&](size_t piece) {
    const auto even = static_cast<uint32_t>(blocks * piece / count);
    if (starts.empty() || piece == count) return even;
    const auto distance = [even](uint32_t start) {
      return std::max(start, even) - std::min(start, even);
    };
    const uint32_t nearest = std::ranges::min(starts, {}, distance);
    return 2 * count * distance(nearest) < blocks ? nearest : even;
  };
  std::vector<PlannedPiece> pieces;
  for (uint32_t begin = 0; pieces.size() < count; begin = pieces.back().end) {
    PlannedPiece piece{begin, std::max(begin, cut_before(pieces.size() + 1))};
    const auto after = std::ranges::upper_bound(starts, (begin + piece.end) / 2);
    if (after != starts.begin())
      piece.folding_host = layout.folding[after - starts.begin() - 1].host;
    pieces.push_back(std::move(piece));
  }
  return pieces;
}

}  // namespace

size_t own_stripes(const Layout& layout) {
  return std::ranges::count_if(layout.stripes,
                               [&](const Stripe& stripe) { return !layout.is_spare(stripe); });
}

bool folds_stripe(const Layout& layout, const std::string& host, size_t stripe) {
  const auto start = [&](const auto& runs, size_t run) {
    return run < runs.size() ? runs[run].first_share : Share{layout.shares};
  };
  for (size_t run = 0; run < layout.folding.size(); ++run) {
    if (layout.folding[run].host == host &&
        start(layout.folding, run) < start(layout.stripes, stripe + 1) &&
        start(layout.stripes, stripe) < start(layout.folding, run + 1))
      return true;
  }
  return false;
}

std::vector<PlannedPiece> plan_pieces(const Layout& layout, size_t bytes, uint32_t blocks,
                                      uint64_t phase) {
  const size_t own = own_stripes(layout);
  if (own == 0 || blocks == 0) return {};
  if (bytes < own * layout.least_piece_bytes) {
    if (bytes < kLeastUncutBytes || !takes_uncut(layout)) return {};
    return {{0, blocks}};
  }
  if (own < layout.stripes.size() && bytes > own * layout.most_piece_bytes) {
    // Half the limit is about what a piece has in even traffic.
    const size_t wanted = 2 * bytes / layout.most_piece_bytes + 1;
    return spread(layout, std::min(wanted, layout.stripes.size()), blocks, phase);
  }
  std::vector<PlannedPiece> pieces;
  for (uint32_t begin = 0; pieces.size() < own; begin = pieces.back().end) {
    const size_t next = pieces.size() + 1;
    const Share end = next < own ? layout.stripes[next].first_share : Share{layout.shares};
    pieces.push_back({begin, log::first_block(blocks, phase, end, layout.shares)});
  }
  return pieces;
}

}  // namespace halvard::pieces
