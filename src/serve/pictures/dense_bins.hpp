#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compute/fold/page.hpp"
#include "compute/fold/totals.hpp"

namespace halvard::gateway {

/// A histogram's 64-bit counts, laid out for painting, whose cost is that of reading memory. Their
/// upper halves exist only once some count has needed them.
class DenseBins {
 public:
  explicit DenseBins(uint32_t size = 0) : low_(size_t{bins::pages_for(size)} * bins::kPageBins) {}

  /// A page beyond the end is left out.
  void add(std::span<const bins::Page> pages) { change(pages, false); }
  void subtract(std::span<const bins::Page> pages) { change(pages, true); }
  void assign(const Totals& totals, HistogramId id);
  void add(const Totals& totals, HistogramId id);
  /// Adds the counts from bin `first` on to `sums`.
  void add_to(size_t first, std::span<uint64_t> sums) const;

 private:
  void change(std::span<const bins::Page> pages, bool subtracting);
  void change(const bins::Page& page, bool subtracting);
  /// Modulo 2^64.
  void add_count(size_t bin, uint64_t count);
  void add_high(size_t bin, uint32_t count);

  std::vector<uint32_t> low_;
  std::vector<uint32_t> high_;
};

}  // namespace halvard::gateway
