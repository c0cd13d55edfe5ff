#include "serve/pictures/dense_bins.hpp"

#include <algorithm>
#include <mutex>

#include "serve/pictures/in_parts.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "serve/pictures/dense_bins.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::gateway::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Adds or subtracts a page of bytes, and returns whether any bin may have wrapped round.
bool change_page(const uint8_t* bytes, bool subtracting, uint32_t* bins) {
  const hn::CappedTag<uint32_t, 16> tag;
  const hn::Rebind<uint8_t, decltype(tag)> byte_tag;
  auto wrapped = hn::Zero(tag);
  for (size_t at = 0; at < bins::kPageBins; at += hn::Lanes(tag)) {
    const auto before = hn::LoadU(tag, bins + at);
    const auto counts = hn::PromoteTo(tag, hn::LoadU(byte_tag, bytes + at));
    const auto after = subtracting ? hn::Sub(before, counts) : hn::Add(before, counts);
    hn::StoreU(after, tag, bins + at);
    // A step this small changes the top bit only by wrapping or by passing 2^31.
    wrapped = hn::Or(wrapped, hn::Xor(before, after));
  }
  return !hn::AllTrue(tag, hn::Eq(hn::ShiftRight<31>(wrapped), hn::Zero(tag)));
}

void widen_into(const uint32_t* bins, size_t size, uint64_t* sums) {
  const hn::CappedTag<uint64_t, 8> tag;
  const hn::Rebind<uint32_t, decltype(tag)> half_tag;
  size_t at = 0;
  for (; at + hn::Lanes(tag) <= size; at += hn::Lanes(tag)) {
    const auto counts = hn::PromoteTo(tag, hn::LoadU(half_tag, bins + at));
    hn::StoreU(hn::Add(hn::LoadU(tag, sums + at), counts), tag, sums + at);
  }
  for (; at < size; ++at) sums[at] += bins[at];
}

}  // namespace
}  // namespace halvard::gateway::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::gateway {
namespace {

using bins::kPageBins;

/// So many bins of a plane take as long to add as one entry of a list.
constexpr uint32_t kBinsLikeAnEntry = 8;
/// A thread takes this many neighbouring pages, so that it reads memory in long runs.
constexpr uint32_t kPagesTogether = 16;

HWY_EXPORT(change_page);
HWY_EXPORT(widen_into);

}  // namespace

void DenseBins::add_high(size_t bin, uint32_t count) {
  // Several parts of a change may be the first to need them.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  high_.resize(low_.size());
  high_[bin] += count;
}

inline void DenseBins::add_count(size_t bin, uint64_t count) {
  const uint64_t sum = low_[bin] + count;
  low_[bin] = static_cast<uint32_t>(sum);
  if (sum >> 32 != 0) add_high(bin, static_cast<uint32_t>(sum >> 32));
}

void DenseBins::change(std::span<const bins::Page> pages, bool subtracting) {
  uint64_t touched = 0;
  for (const bins::Page& page : pages)
    touched += page.header.bits > 0 ? kPageBins : kBinsLikeAnEntry * page.header.small_entries;
  in_parts(touched, [&](WorkPart part) {
    for (const bins::Page& page : pages) {
      if (page.header.number / kPagesTogether % part.count == part.index) change(page, subtracting);
    }
  });
}

void DenseBins::change(const bins::Page& page, bool subtracting) {
  const size_t first = size_t{page.header.number} * kPageBins;
  if (first >= low_.size()) return;
  const uint64_t sign = subtracting ? ~uint64_t{0} : 1;
  if (page.header.bits > 8) {
    bins::WideCounts counts{};
    add_plane(page, counts);
    for (size_t place = 0; place < kPageBins; ++place)
      add_count(first + place, sign * counts[place]);
  } else if (page.header.bits > 0) {
    alignas(64) std::array<uint8_t, kPageBins> bytes{};
    bins::Places none;
    add_plane(page, bytes, none);
    if (HWY_DYNAMIC_DISPATCH(change_page)(bytes.data(), subtracting, &low_[first])) {
      // Rare: it is undone, and done again with carries.
      HWY_DYNAMIC_DISPATCH(change_page)(bytes.data(), !subtracting, &low_[first]);
      for (size_t place = 0; place < kPageBins; ++place)
        add_count(first + place, sign * bytes[place]);
    }
  }
  page.for_each_entry(
      [&](uint32_t place, uint64_t count) { add_count(first + place, sign * count); });
}

void DenseBins::assign(const Totals& totals, HistogramId id) {
  std::ranges::fill(low_, 0);
  high_ = {};
  add(totals, id);
}

void DenseBins::add(const Totals& totals, HistogramId id) {
  const auto pages = static_cast<uint32_t>(low_.size() / kPageBins);
  in_parts(low_.size(), [&](WorkPart part) {
    bins::WideCounts counts;
    for (uint32_t page = part.begin(pages); page < part.end(pages); ++page) {
      const uint32_t first = page * kPageBins;
      totals.read(id, first, counts);
      for (size_t place = 0; place < kPageBins; ++place) add_count(first + place, counts[place]);
    }
  });
}

void DenseBins::add_to(size_t first, std::span<uint64_t> sums) const {
  HWY_DYNAMIC_DISPATCH(widen_into)(&low_[first], sums.size(), sums.data());
  if (high_.empty()) return;
  for (size_t at = 0; at < sums.size(); ++at) sums[at] += uint64_t{high_[first + at]} << 32;
}

}  // namespace halvard::gateway
#endif
