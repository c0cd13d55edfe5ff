#include "compute/fold/bins.hpp"

#include <algorithm>
#include <bit>

#include "model/instrument/slicing.hpp"

namespace halvard::bins {
namespace {

bool is_sound(const PageHeader& header) {
  if (header.format != kPageFormat) return false;
  if (header.bits == 64) return header.small_entries == 0;
  return header.bits == 0 ||
         (header.bits > 1 && header.bits < 64 && std::has_single_bit(header.bits));
}

/// Whether the page has no count at `end` or beyond.
bool ends_by(const Page& page, uint32_t end) {
  uint64_t beyond = 0;
  page.for_each_entry([&](uint32_t place, uint64_t count) { beyond |= place >= end ? count : 0; });
  const size_t bits = page.header.bits;
  const size_t bytes = page.header.plane_bytes();
  if (bits >= 8) {
    for (size_t at = end * bits / 8; at < bytes; ++at) beyond |= page.plane()[at];
  } else if (bits > 0) {
    // Byte j holds one more of the bins before `end` if j is less than `end % bytes`.
    const size_t used = end / bytes * bits;
    for (size_t at = 0; at < bytes; ++at)
      beyond |= page.plane()[at] >> (at < end % bytes ? used + bits : used);
  }
  return beyond == 0;
}

}  // namespace

bool list_pages(const HistogramCounts& histogram, std::vector<Page>& pages) {
  if (histogram.size > kMaxStoredBins) return false;
  uint32_t next = 0;
  for (std::span<const uint8_t> rest = histogram.bins.span(); !rest.empty();) {
    if (rest.size() < sizeof(PageHeader)) return false;
    const Page page{load_bytes<PageHeader>(rest.data()), rest.data()};
    const PageHeader& header = page.header;
    if (!is_sound(header) || header.bytes() > rest.size()) return false;
    if (header.number < next || header.number >= pages_for(histogram.size)) return false;
    next = header.number + 1U;
    if (next * kPageBins > histogram.size && !ends_by(page, histogram.size % kPageBins))
      return false;
    pages.push_back(page);
    rest = rest.subspan(header.bytes());
  }
  return true;
}

bool add_to(const HistogramCounts& histogram, uint32_t first, std::span<uint64_t> sums) {
  std::vector<Page> pages;
  if (!list_pages(histogram, pages)) return false;
  for (const Page& page : pages) {
    const size_t page_first = size_t{page.header.number} * kPageBins;
    const size_t begin = std::max<size_t>(page_first, first);
    const size_t end = std::min(page_first + kPageBins, first + sums.size());
    if (begin + kPageBins == end) {
      add_page(page, sums.subspan(begin - first).first<kPageBins>());
    } else if (begin < end) {
      WideCounts counts{};
      add_page(page, counts);
      for (size_t bin = begin; bin < end; ++bin) sums[bin - first] += counts[bin - page_first];
    }
  }
  return true;
}

void Writer::add(uint32_t bin, uint64_t count) {
  if (bin / kPageBins != number_) {
    pages_.write(number_, std::span(counts_).first<kPageBins>());
    std::ranges::fill(counts_, 0);
    number_ = bin / kPageBins;
  }
  counts_[bin % kPageBins] += count;
}

Bytes Writer::finish() {
  pages_.write(number_, std::span(counts_).first<kPageBins>());
  return pages_.finish();
}

}  // namespace halvard::bins
