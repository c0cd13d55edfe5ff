#include "fold/collector.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace halvard {
namespace {

using bins::kPageBins;

/// From this many events a page, on average, the scratch array is quicker than sorting.
constexpr size_t kDenseEvents = 512;
/// Counting this many at once keeps the scratch array in the first-level cache while it is used.
constexpr size_t kBatchEvents = 16'384;

}  // namespace

Collector::Collector(uint32_t first, uint32_t end)
    : first_page_(first / kPageBins), pages_(bins::pages_for(end) - first_page_) {}

void Collector::begin(size_t expected_events) {
  events_ = 0;
  dense_ = false;
  list_.clear();
  batch_.clear();
  if (expected_events >= pages_ * kDenseEvents) use_scratch();
  batching_ = dense_ && expected_events >= 4 * kBatchEvents;
}

void Collector::use_scratch() {
  dense_ = true;
  scratch_.assign(size_t{pages_} * kPageBins, 0);
}

void Collector::count(std::span<const uint32_t> offsets) {
  uint8_t* const scratch = scratch_.data();
#pragma GCC unroll 8
  for (const uint32_t offset : offsets) {
    if (++scratch[offset] == 0) [[unlikely]] {
      list_.push_back(uint32_t{offset});
    }
  }
}

void Collector::count_batch() {
  count(batch_);
  batch_.clear();
}

void Collector::add(std::span<const uint32_t> offsets) {
  events_ += offsets.size();
  if (batching_) {
    batch_.insert(batch_.end(), offsets.begin(), offsets.end());
    if (batch_.size() >= kBatchEvents) count_batch();
    return;
  }
  if (dense_) return count(offsets);
  list_.insert(list_.end(), offsets.begin(), offsets.end());
  if (list_.size() < pages_ * kDenseEvents * 2) return;
  use_scratch();
  count(std::exchange(list_, {}));
}

void Collector::sort_list() {
  ends_.assign(pages_, 0);
  for (const uint32_t offset : list_) ++ends_[offset / kPageBins];
  std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
  entries_.resize(list_.size());
  for (const uint32_t offset : list_) {
    entries_[ends_[offset / kPageBins]++] = static_cast<uint16_t>(kPageBins | offset % kPageBins);
  }
}

void Collector::write_sparse_page(uint32_t page, std::span<const uint16_t> entries,
                                  bins::PageWriter& writer) const {
  const auto number = static_cast<uint16_t>(first_page_ + page);
  if (entries.size() <= bins::kMaxListEntries) {
    const auto count = static_cast<uint16_t>(entries.size());
    std::memcpy(writer.start({.number = number, .small_entries = count}), entries.data(),
                entries.size_bytes());
    return;
  }
  alignas(64) std::array<uint8_t, kPageBins> low{};
  bins::Carries& carries = bins::Carries::spare();
  for (const uint16_t entry : entries) {
    if (++low[entry % kPageBins] == 0) carries.add(entry % kPageBins, bins::kCarry);
  }
  writer.write(number, low, carries);
}

Bytes Collector::finish() {
  if (events_ == 0) return {};
  count_batch();
  sort_list();
  bins::PageWriter writer(last_bytes_ + last_bytes_ / 8);
  bins::Carries& carries = bins::Carries::spare();
  for (uint32_t page = 0, start = 0; page < pages_; start = ends_[page++]) {
    const auto entries = std::span(entries_).subspan(start, ends_[page] - start);
    if (dense_) {
      for (const uint16_t entry : entries) carries.add(entry % kPageBins, bins::kCarry);
      const auto low = std::span(scratch_).subspan(size_t{page} * kPageBins).first<kPageBins>();
      writer.write(first_page_ + page, low, carries);
    } else if (!entries.empty()) {
      write_sparse_page(page, entries, writer);
    }
  }
  Bytes bytes = writer.finish();
  last_bytes_ = bytes.size();
  return bytes;
}

}  // namespace halvard
