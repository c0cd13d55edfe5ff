#include "adapters/nexus/id_ranges.hpp"

#include <algorithm>

#include "model/instrument/pixels.hpp"

namespace halvard::nexus {

std::vector<PixelRange> ranges_of(const std::vector<uint32_t>& ids) {
  std::vector<PixelRange> ranges;
  for (const uint32_t id : ids) {
    if (ranges.empty() || id != uint64_t{ranges.back().last} + 1) ranges.push_back({id, id});
    ranges.back().last = id;
  }
  return ranges;
}

std::vector<PixelRange> without(std::vector<PixelRange> ranges, std::vector<PixelRange> others) {
  others = normalise(std::move(others));
  std::vector<PixelRange> left;
  for (const PixelRange& range : normalise(std::move(ranges))) {
    uint64_t next = range.first;
    for (auto other = std::ranges::lower_bound(others, range.first, {}, &PixelRange::last);
         other != others.end() && other->first <= range.last; ++other) {
      if (other->first > next) left.push_back({static_cast<uint32_t>(next), other->first - 1});
      next = uint64_t{other->last} + 1;
    }
    if (next <= range.last) left.push_back({static_cast<uint32_t>(next), range.last});
  }
  return left;
}

bool contains(const std::vector<PixelRange>& sorted, uint32_t id) {
  const auto range = std::ranges::lower_bound(sorted, id, {}, &PixelRange::last);
  return range != sorted.end() && range->first <= id;
}

}  // namespace halvard::nexus
