#include "model/instrument/pixels.hpp"

#include <algorithm>
#include <numeric>

namespace halvard {
namespace {

std::vector<uint32_t> every_bank(const Instrument& instrument) {
  std::vector<uint32_t> banks(instrument.banks.size());
  std::iota(banks.begin(), banks.end(), 0U);
  return banks;
}

}  // namespace

uint32_t pixel_count(const Instrument& instrument) {
  uint32_t count = 0;
  for (const Bank& bank : instrument.banks) count += bank.pixels();
  return count;
}

std::vector<uint32_t> pixel_ids(const Bank& bank) {
  std::vector<uint32_t> ids;
  ids.reserve(bank.pixels());
  for (const PixelRange& range : bank.ids.ranges()) {
    for (uint64_t id = range.first; id <= range.last; ++id)
      ids.push_back(static_cast<uint32_t>(id));
  }
  return ids;
}

uint64_t hash_of_mask(const std::vector<PixelRange>& mask) {
  return checksum(encode(normalise(mask)).span()) | 1;
}

std::vector<PixelRange> normalise(std::vector<PixelRange> ranges) {
  std::ranges::sort(ranges, {}, &PixelRange::first);
  std::vector<PixelRange> joined;
  for (const PixelRange& range : ranges) {
    if (!joined.empty() && range.first <= uint64_t{joined.back().last} + 1) {
      joined.back().last = std::max(joined.back().last, range.last);
    } else {
      joined.push_back(range);
    }
  }
  return joined;
}

PixelMap::PixelMap(const Instrument& instrument) : PixelMap(instrument, every_bank(instrument)) {}

PixelMap::PixelMap(const Instrument& instrument, std::span<const uint32_t> banks) {
  uint32_t first_bin = 0;
  for (const Bank& bank : instrument.banks) {
    first_bins_.push_back(first_bin);
    first_bin += bank.pixels();
  }
  for (const uint32_t bank : banks) {
    uint32_t position = 0;
    for (const PixelRange& range : instrument.banks[bank].ids.ranges()) {
      by_bin_.push_back({range, {bank, position, first_bins_[bank] + position}});
      position += range.last - range.first + 1;
    }
  }
  by_id_ = by_bin_;
  std::ranges::sort(by_id_, {}, [](const Stretch& stretch) { return stretch.ids.first; });
}

std::vector<PixelMap::Stretch>::const_iterator PixelMap::first_reaching(uint32_t id) const {
  return std::partition_point(by_id_.begin(), by_id_.end(),
                              [&](const Stretch& stretch) { return stretch.ids.last < id; });
}

std::optional<PixelPlace> PixelMap::find(uint32_t id) const {
  const auto stretch = first_reaching(id);
  if (stretch == by_id_.end() || id < stretch->ids.first) return std::nullopt;
  return stretch->place_of(id);
}

std::pair<std::optional<uint32_t>, size_t> PixelMap::leading_bank(
    std::span<const uint32_t> ids) const {
  const auto stretch = first_reaching(ids.front());
  if (stretch == by_id_.end() || ids.front() < stretch->ids.first) return {std::nullopt, 1};
  const auto is_other = [range = stretch->ids](uint32_t id) {
    return id - range.first > range.last - range.first;
  };
  // Whole batches first, which the compiler checks several ids at a time.
  constexpr size_t kBatch = 64;
  size_t same = 0;
  for (; same + kBatch <= ids.size() && !is_other(ids[same + 1]); same += kBatch) {
    uint32_t others = 0;
    for (const uint32_t id : ids.subspan(same).first<kBatch>()) others += is_other(id) ? 1 : 0;
    if (others > 0) break;
  }
  const auto other = std::ranges::find_if(ids.subspan(same), is_other);
  return {stretch->first.bank, other - ids.begin()};
}

uint32_t PixelMap::id_of(uint32_t image_bin) const {
  const auto after = std::partition_point(by_bin_.begin(), by_bin_.end(), [&](const Stretch& one) {
    return one.first.image_bin <= image_bin;
  });
  const Stretch& stretch = *std::prev(after);
  return stretch.ids.first + (image_bin - stretch.first.image_bin);
}

std::vector<PixelMap::Stretch> PixelMap::within(PixelRange range) const {
  std::vector<Stretch> found;
  for (auto stretch = first_reaching(range.first);
       stretch != by_id_.end() && stretch->ids.first <= range.last; ++stretch) {
    const uint32_t first = std::max(range.first, stretch->ids.first);
    found.push_back({{first, std::min(range.last, stretch->ids.last)}, stretch->place_of(first)});
  }
  return found;
}

}  // namespace halvard
