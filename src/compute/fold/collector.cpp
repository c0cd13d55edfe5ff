#include "compute/fold/collector.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "compute/fold/rising.hpp"

namespace halvard {
namespace {

using bins::kPageBins;

/// From this many events a page, on average, the scratch array is quicker than sorting.
constexpr size_t kDenseEvents = 512;

}  // namespace

Collector::Collector(uint32_t first, uint32_t end)
    : first_page_(first / kPageBins), pages_(bins::pages_for(end) - first_page_) {}

void Collector::begin(size_t expected_events) {
  // A share's events fall where they did the last time.
  dense_ = begin_ < end_ && expected_events >= (end_ - begin_) * kDenseEvents;
  events_ = 0;
  begin_ = end_ = 0;
  list_.clear();
}

void Collector::clear_scratch(uint32_t begin, uint32_t end) {
  if (!scratch_)
    scratch_ = std::make_unique_for_overwrite<uint8_t[]>(size_t{pages_} * kPageBins + kSpareBytes);
  std::fill_n(scratch_.get() + size_t{begin} * kPageBins, size_t{end - begin} * kPageBins, 0);
}

void Collector::widen(PixelRange reach) {
  if (begin_ == end_) begin_ = end_ = reach.first / kPageBins;
  const uint32_t begin = std::min(begin_, reach.first / kPageBins);
  const uint32_t end = std::max(end_, reach.last / kPageBins + 1);
  if (dense_ && begin < begin_) clear_scratch(begin, begin_);
  if (dense_ && end > end_) clear_scratch(end_, end);
  begin_ = begin;
  end_ = end;
}

void Collector::count(std::span<const uint32_t> offsets, const events::PixelStair& stair) {
  uint8_t* const scratch = scratch_.get();
  std::array<uint32_t, events::kBlockEvents> carried;
  uint32_t* carry = carried.data();
  // Sorted pixels repeat, and in the plain loop each would wait for the count of the one before.
  if (!stair.bits.empty()) {
    carry = count_rising(offsets, stair, scratch, carry);
  } else {
#pragma GCC unroll 16
    for (const uint32_t& offset : offsets) {
      if (++scratch[offset] == 0) [[unlikely]] {
        *carry++ = offset;
      }
    }
  }
  if (carry != carried.data()) list_.insert(list_.end(), carried.data(), carry);
}

void Collector::count_same(uint32_t offset, size_t events) {
  const size_t sum = scratch_[offset] + events;
  scratch_[offset] = static_cast<uint8_t>(sum);
  if (sum >= bins::kCarry) list_.push_back(offset);
}

void Collector::add(std::span<const uint32_t> offsets, PixelRange reach,
                    const events::PixelStair& stair) {
  if (offsets.empty()) return;
  events_ += offsets.size();
  widen(reach);
  if (dense_ && reach.first == reach.last) return count_same(reach.first, offsets.size());
  if (dense_) return count(offsets, stair);
  list_.insert(list_.end(), offsets.begin(), offsets.end());
  if (list_.size() < (end_ - begin_) * kDenseEvents * 2) return;
  dense_ = true;
  clear_scratch(begin_, end_);
  const std::vector<uint32_t> listed = std::exchange(list_, {});
  for (size_t at = 0; at < listed.size(); at += events::kBlockEvents) {
    count(std::span(listed).subspan(at, std::min(events::kBlockEvents, listed.size() - at)), {});
  }
}

void Collector::sort_list() {
  const uint32_t begin = begin_;
  ends_.assign(end_ - begin, 0);
  for (const uint32_t offset : list_) ++ends_[offset / kPageBins - begin];
  std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
  entries_.resize(list_.size());
  for (const uint32_t offset : list_) {
    entries_[ends_[offset / kPageBins - begin]++] =
        static_cast<uint16_t>(kPageBins | offset % kPageBins);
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
  sort_list();
  bins::PageWriter writer(last_bytes_ + last_bytes_ / 8);
  bins::Carries& carries = bins::Carries::spare();
  for (uint32_t page = begin_, start = 0; page < end_; start = ends_[page++ - begin_]) {
    const auto entries = std::span(entries_).subspan(start, ends_[page - begin_] - start);
    if (dense_) {
      for (const uint16_t entry : entries) carries.add(entry % kPageBins, bins::kCarry);
      const auto low = bins::LowBytes(&scratch_[size_t{page} * kPageBins], kPageBins);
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
