#include "serve/pictures/dense_bins.hpp"

#include <algorithm>
#include <limits>

#include "compute/fold/bins.hpp"
#include "serve/pictures/in_parts.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "serve/pictures/dense_bins.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::gateway::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Adds or subtracts a plane of at most 8 bits, and returns whether any bin has wrapped round.
template <class Count>
bool change_plane(const bins::Page& page, bool subtracting, Count* bins) {
  const hn::CappedTag<Count, 32> tag;
  const hn::Rebind<uint8_t, decltype(tag)> byte_tag;
  const int bits = page.header.bits;
  const size_t bytes = page.header.plane_bytes();
  const uint8_t* const plane = page.plane();
  const auto most = hn::Set(tag, static_cast<Count>((1U << bits) - 1));
  auto wrapped = hn::FirstN(tag, 0);
  for (int shift = 0; shift < 8; shift += bits, bins += bytes) {
    for (size_t at = 0; at < bytes; at += hn::Lanes(tag)) {
      const auto packed = hn::PromoteTo(tag, hn::LoadU(byte_tag, plane + at));
      const auto counts = hn::And(hn::ShiftRightSame(packed, shift), most);
      const auto before = hn::LoadU(tag, bins + at);
      const auto after = subtracting ? hn::Sub(before, counts) : hn::Add(before, counts);
      hn::StoreU(after, tag, bins + at);
      wrapped = hn::Or(wrapped, hn::Lt(subtracting ? before : after, counts));
    }
  }
  return !hn::AllFalse(tag, wrapped);
}

bool change_plane_16(const bins::Page& page, bool subtracting, uint16_t* bins) {
  return change_plane(page, subtracting, bins);
}

bool change_plane_32(const bins::Page& page, bool subtracting, uint32_t* bins) {
  return change_plane(page, subtracting, bins);
}

template <class Count>
void widen_into(const Count* bins, size_t size, uint64_t* sums) {
  const hn::CappedTag<uint64_t, 8> tag;
  const hn::Rebind<uint32_t, decltype(tag)> half_tag;
  const hn::Rebind<Count, decltype(tag)> own_tag;
  size_t at = 0;
  for (; at + hn::Lanes(tag) <= size; at += hn::Lanes(tag)) {
    const auto counts = hn::LoadU(own_tag, bins + at);
    auto sum = hn::LoadU(tag, sums + at);
    if constexpr (sizeof(Count) == sizeof(uint32_t)) {
      sum = hn::Add(sum, hn::PromoteTo(tag, counts));
    } else {
      sum = hn::Add(sum, hn::PromoteTo(tag, hn::PromoteTo(half_tag, counts)));
    }
    hn::StoreU(sum, tag, sums + at);
  }
  for (; at < size; ++at) sums[at] += bins[at];
}

void widen_16_into(const uint16_t* bins, size_t size, uint64_t* sums) {
  widen_into(bins, size, sums);
}

void widen_32_into(const uint32_t* bins, size_t size, uint64_t* sums) {
  widen_into(bins, size, sums);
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

HWY_EXPORT(change_plane_16);
HWY_EXPORT(change_plane_32);
HWY_EXPORT(widen_16_into);
HWY_EXPORT(widen_32_into);

// These three return whether a bin has wrapped round. The opposite change then undoes them.

template <class Count>
bool change_bin(uint64_t count, bool subtracting, Count& bin) {
  const uint64_t room = subtracting ? bin : std::numeric_limits<Count>::max() - bin;
  bin = static_cast<Count>(subtracting ? bin - count : bin + count);
  return count > room;
}

template <class Count>
bool change_bins(const bins::WideCounts& counts, bool subtracting, Count* bins) {
  bool wrapped = false;
  for (size_t place = 0; place < kPageBins; ++place)
    wrapped |= change_bin(counts[place], subtracting, bins[place]);
  return wrapped;
}

template <class Count>
bool change_bins(const bins::Page& page, bool subtracting, Count* bins) {
  bool wrapped = false;
  if (page.header.bits > 8 || (page.header.bits > 0 && sizeof(Count) == sizeof(uint64_t))) {
    bins::WideCounts counts{};
    add_plane(page, counts);
    wrapped = change_bins(counts, subtracting, bins);
  } else if (page.header.bits > 0) {
    if constexpr (sizeof(Count) == sizeof(uint16_t)) {
      wrapped = HWY_DYNAMIC_DISPATCH(change_plane_16)(page, subtracting, bins);
    } else if constexpr (sizeof(Count) == sizeof(uint32_t)) {
      wrapped = HWY_DYNAMIC_DISPATCH(change_plane_32)(page, subtracting, bins);
    }
  }
  page.for_each_entry([&wrapped, subtracting, bins](uint32_t place, uint64_t count) {
    wrapped |= change_bin(count, subtracting, bins[place]);
  });
  return wrapped;
}

/// Widens the page as far as the change needs. The widest counts modulo 2^64.
template <size_t kWidth = 0, class Counts, class Page>
void change_page(const Counts& counts, bool subtracting, Page& page) {
  constexpr bool kIsWidest = kWidth + 1 == std::variant_size_v<Page>;
  if (auto* const bins = std::get_if<kWidth>(&page)) {
    bins->resize(kPageBins);
    if (!change_bins(counts, subtracting, bins->data())) return;
    if constexpr (!kIsWidest) {
      change_bins(counts, !subtracting, bins->data());
      page = std::variant_alternative_t<kWidth + 1, Page>(bins->begin(), bins->end());
    }
  }
  if constexpr (!kIsWidest) change_page<kWidth + 1>(counts, subtracting, page);
}

void widen_into(const uint16_t* bins, std::span<uint64_t> sums) {
  HWY_DYNAMIC_DISPATCH(widen_16_into)(bins, sums.size(), sums.data());
}

void widen_into(const uint32_t* bins, std::span<uint64_t> sums) {
  HWY_DYNAMIC_DISPATCH(widen_32_into)(bins, sums.size(), sums.data());
}

void widen_into(const uint64_t* bins, std::span<uint64_t> sums) {
  for (uint64_t& sum : sums) sum += *bins++;
}

bool is_same_memory(const HistogramCounts& one, const HistogramCounts& other) {
  return one.bins.data() == other.bins.data() && one.bins.size() == other.bins.size() &&
         one.size == other.size;
}

}  // namespace

void DenseBins::note(Change change) {
  if (change.parts.empty()) return;
  const auto opposite = std::ranges::find_if(changes_, [&](const Change& other) {
    return other.subtracting != change.subtracting &&
           std::ranges::equal(other.parts, change.parts, is_same_memory);
  });
  if (opposite != changes_.end()) {
    changes_.erase(opposite);
    return;
  }
  changes_.push_back(std::move(change));
  size_t bytes = 0;
  for (const Change& one : changes_) {
    for (const HistogramCounts& part : one.parts) bytes += part.bins.size();
  }
  if (changes_.size() >= kMaxChanges || bytes >= kMaxChangeBytes) settle();
}

void DenseBins::settle() const {
  if (changes_.empty()) return;
  const std::vector<Change> changes = std::exchange(changes_, {});
  std::vector<std::pair<bins::Page, bool>> steps;
  std::vector<bins::Page> listed;
  uint64_t touched = 0;
  for (const auto& [parts, subtracting] : changes) {
    for (const HistogramCounts& part : parts) {
      listed.clear();
      if (!bins::list_pages(part, listed)) continue;
      for (const bins::Page& page : listed) {
        if (page.header.number >= pages_.size()) break;
        touched += page.header.bits > 0 ? kPageBins : kBinsLikeAnEntry * page.header.small_entries;
        steps.emplace_back(page, subtracting);
      }
    }
  }
  const auto number_of = [](const auto& step) -> uint32_t { return step.first.header.number; };
  std::ranges::stable_sort(steps, {}, number_of);
  const auto pages = static_cast<uint32_t>(pages_.size());
  in_parts(touched, [&](WorkPart part) {
    for (auto step = std::ranges::lower_bound(steps, part.begin(pages), {}, number_of);
         step != steps.end() && number_of(*step) < part.end(pages); ++step) {
      change_page(step->first, step->second, pages_[number_of(*step)]);
    }
  });
}

void DenseBins::assign(const Totals& totals, HistogramId id) {
  changes_.clear();
  std::ranges::fill(pages_, Page());
  add(totals, id);
}

void DenseBins::add(const Totals& totals, HistogramId id) {
  const auto pages = static_cast<uint32_t>(pages_.size());
  in_parts(uint64_t{pages} * kPageBins, [&](WorkPart part) {
    bins::WideCounts counts;
    for (uint32_t page = part.begin(pages); page < part.end(pages); ++page) {
      totals.read(id, page * kPageBins, counts);
      if (std::ranges::any_of(counts, std::identity())) change_page(counts, false, pages_[page]);
    }
  });
}

void DenseBins::add(const DenseBins& other) {
  other.settle();
  const auto pages = static_cast<uint32_t>(pages_.size());
  in_parts(uint64_t{pages} * kPageBins, [&](WorkPart part) {
    for (uint32_t page = part.begin(pages); page < part.end(pages); ++page) {
      bins::WideCounts counts{};
      other.add_to(size_t{page} * kPageBins, counts);
      if (std::ranges::any_of(counts, std::identity())) change_page(counts, false, pages_[page]);
    }
  });
}

void DenseBins::add_to(size_t first, std::span<uint64_t> sums) const {
  settle();
  while (!sums.empty()) {
    const size_t place = first % kPageBins;
    const size_t size = std::min(sums.size(), kPageBins - place);
    std::visit(
        [&](const auto& bins) {
          if (!bins.empty()) widen_into(&bins[place], sums.first(size));
        },
        pages_[first / kPageBins]);
    sums = sums.subspan(size);
    first += size;
  }
}

}  // namespace halvard::gateway
#endif
