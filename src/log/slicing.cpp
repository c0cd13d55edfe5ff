#include "log/slicing.hpp"

#include <algorithm>
#include <set>

namespace halvard::log {
namespace {

constexpr size_t kOverheadBytes = 256;

Bytes blocks_of(const Entry& entry, Share share, uint64_t share_count) {
  const std::vector<uint32_t>& ends = entry.block_ends;
  const auto start = [&](uint64_t of) {
    const size_t block = (ends.size() * of + entry.phase % share_count) / share_count;
    return block == 0 ? 0 : ends[block - 1];
  };
  const uint32_t size = start(uint64_t{share.value} + 1) - start(share.value);
  return size == 0 ? Bytes() : entry.body.slice(start(share.value), size);
}

}  // namespace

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
  delivery.parts.reserve(slice.shares.size());
  for (const Share share : slice.shares) {
    delivery.parts.push_back(blocks_of(entry, share, slice.share_count));
  }
  return delivery;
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
