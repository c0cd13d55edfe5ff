#pragma once

// Plain access to the encoded bins of `HistogramCounts`.

#include <cstdint>
#include <span>
#include <vector>

#include "compute/fold/counts.hpp"
#include "compute/fold/page_writer.hpp"

namespace halvard::bins {

/// Appends a histogram's pages. Returns false if its bins are malformed.
[[nodiscard]] bool list_pages(const HistogramCounts& histogram, std::vector<Page>& pages);

/// Adds the bins from `first` on to `sums`. Returns false if they are malformed.
[[nodiscard]] bool add_to(const HistogramCounts& histogram, uint32_t first,
                          std::span<uint64_t> sums);

/// Calls `visit(bin, count)` for each non-zero bin, in order. Returns false if they are malformed.
template <class Visit>
bool read(const HistogramCounts& histogram, Visit visit) {
  std::vector<Page> pages;
  if (!list_pages(histogram, pages)) return false;
  for (const Page& page : pages) {
    WideCounts counts{};
    add_page(page, counts);
    for (uint32_t place = 0; place < kPageBins; ++place) {
      if (counts[place] != 0) visit(page.header.number * kPageBins + place, counts[place]);
    }
  }
  return true;
}

/// Encodes bins one at a time. Equal counts give equal bytes.
class Writer {
 public:
  /// Bins come in rising order.
  void add(uint32_t bin, uint64_t count);
  Bytes finish();

 private:
  PageWriter pages_;
  uint32_t number_ = 0;
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(kPageBins);
};

}  // namespace halvard::bins
