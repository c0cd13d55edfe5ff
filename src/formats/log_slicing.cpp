#include "formats/log_slicing.hpp"

#include <algorithm>
#include <set>

namespace halvard::log {
namespace {

constexpr size_t kOverheadBytes = 256;
constexpr int kWidthShift = 48;

Bytes blocks_of(const Entry& entry, Share share, uint32_t share_count) {
  const std::vector<uint32_t>& ends = entry.block_ends;
  return blocks_between(entry.body, ends, first_block(ends.size(), entry.phase, share, share_count),
                        first_block(ends.size(), entry.phase, share + 1, share_count));
}

}  // namespace

uint64_t with_width(uint64_t phase, uint16_t width) {
  return phase % (uint64_t{1} << kWidthShift) | uint64_t{width} << kWidthShift;
}

uint32_t width_of(uint64_t phase, uint32_t share_count) {
  const auto width = static_cast<uint32_t>(phase >> kWidthShift);
  return width == 0 ? share_count : std::min(width, share_count);
}

uint32_t first_block(uint64_t blocks, uint64_t phase, Share share, uint32_t share_count) {
  const uint32_t width = width_of(phase, share_count);
  if (share.value >= width) return static_cast<uint32_t>(blocks);
  return static_cast<uint32_t>((blocks * share.value + phase % width) / width);
}

Bytes blocks_between(const Bytes& body, std::span<const uint32_t> block_ends, uint32_t begin,
                     uint32_t end) {
  const auto start = [&](uint32_t block) { return block == 0 ? 0 : block_ends[block - 1]; };
  return start(end) == start(begin) ? Bytes() : body.slice(start(begin), start(end) - start(begin));
}

bool well_formed(const Entry& entry) {
  return entry.offset != Offset::max() && std::ranges::is_sorted(entry.block_ends) &&
         (entry.block_ends.empty() || entry.block_ends.back() <= entry.body.size());
}

bool well_formed(const Slice& slice) {
  const std::set<Share> distinct(slice.shares.begin(), slice.shares.end());
  return distinct.size() == slice.shares.size() &&
         (distinct.empty() || distinct.rbegin()->value < slice.share_count);
}

Delivery cut(const Entry& entry, const Slice& slice) {
  Delivery delivery{.offset = entry.offset, .head = entry.head};
  if (slice.whole) {
    delivery.parts.push_back(entry.body);
    return delivery;
  }
  if (entry.body.empty()) return delivery;
  delivery.parts.reserve(slice.shares.size());
  for (const Share share : slice.shares) {
    delivery.parts.push_back(blocks_of(entry, share, slice.share_count));
  }
  return delivery;
}

Entry without_body(Entry entry) {
  entry.body = {};
  entry.block_ends.clear();
  return entry;
}

size_t weight(const Entry& entry) {
  return kOverheadBytes + entry.head.size() + entry.state.size() + entry.body.size();
}

size_t weight(const Delivery& delivery) {
  size_t bytes = kOverheadBytes + delivery.head.size();
  for (const Bytes& part : delivery.parts) bytes += part.size();
  return bytes;
}

}  // namespace halvard::log
