#include "compute/fold/counts.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "compute/fold/bins.hpp"

namespace halvard {
namespace {

using bins::Page;

/// The parts of one histogram.
struct Sum {
  HistogramCounts counts;
  std::vector<Page> pages;
  size_t parts_with_bins = 0;
  size_t bytes = 0;
};

void join_lists(std::span<const Page> pages, bins::PageHeader header, bins::PageWriter& writer) {
  uint8_t* out = writer.start(header);
  for (const Page& page : pages) out = std::copy(page.small_entries(), page.large_entries(), out);
  for (const Page& page : pages) {
    out = std::copy(page.large_entries(), page.start + page.header.bytes(), out);
  }
}

/// Writes the sum of pages that have the same number.
void add_pages(std::span<const Page> pages, bins::PageWriter& writer) {
  if (pages.size() == 1) return writer.copy(pages.front());
  const uint16_t number = pages.front().header.number;
  uint8_t bits = 0;
  size_t small = 0;
  size_t large = 0;
  for (const Page& page : pages) {
    bits = std::max(bits, page.header.bits);
    small += page.header.small_entries;
    large += page.header.large_entries;
  }
  if (bits == 0 && small + large * sizeof(uint64_t) / sizeof(uint16_t) <= bins::kMaxListEntries) {
    join_lists(pages,
               {.number = number,
                .small_entries = static_cast<uint16_t>(small),
                .large_entries = static_cast<uint16_t>(large)},
               writer);
  } else if (bits <= 8) {
    alignas(64) std::array<uint8_t, bins::kPageBins> low{};
    bins::Carries& carries = bins::Carries::spare();
    for (const Page& page : pages) {
      add_narrow_page(page, low,
                      [&](uint32_t place, uint64_t count) { carries.add(place, count); });
    }
    writer.write(number, low, carries);
  } else {
    bins::WideCounts counts{};
    for (const Page& page : pages) add_page(page, counts);
    writer.write(number, counts);
  }
}

/// The pages in order of number. There are few numbers, so a counting sort is quickest.
std::vector<Page> sorted_pages(const Sum& sum) {
  std::vector<size_t> starts(bins::pages_for(sum.counts.size) + 1);
  for (const Page& page : sum.pages) ++starts[page.header.number + 1U];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<Page> sorted(sum.pages.size());
  for (const Page& page : sum.pages) sorted[starts[page.header.number]++] = page;
  return sorted;
}

Bytes add_bins(const Sum& sum) {
  const std::vector<Page> pages = sorted_pages(sum);
  bins::PageWriter writer(sum.bytes);
  for (auto first = pages.begin(), last = first; first != pages.end(); first = last) {
    last = std::find_if(first, pages.end(), [&](const Page& page) {
      return page.header.number != first->header.number;
    });
    add_pages({first, last}, writer);
  }
  return writer.finish();
}

}  // namespace

std::optional<Counts> merge(std::span<const Counts> parts) {
  Counts merged;
  std::map<HistogramId, Sum> sums;
  for (const Counts& part : parts) {
    merged.tallies += part.tallies;
    for (const HistogramCounts& histogram : part.histograms) {
      Sum& sum = sums.try_emplace(histogram.id, Sum{{histogram.id, histogram.size}}).first->second;
      if (!bins::list_pages(histogram, sum.pages)) return std::nullopt;
      sum.counts.size = std::max(sum.counts.size, histogram.size);
      sum.counts.binned += histogram.binned;
      sum.counts.outside += histogram.outside;
      if (histogram.bins.empty()) continue;
      sum.counts.bins = histogram.bins;
      sum.bytes += histogram.bins.size();
      ++sum.parts_with_bins;
    }
  }
  for (auto& [id, sum] : sums) {
    if (sum.parts_with_bins > 1) sum.counts.bins = add_bins(sum);
    merged.histograms.push_back(std::move(sum.counts));
  }
  return merged;
}

}  // namespace halvard
