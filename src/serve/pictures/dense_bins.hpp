#pragma once

#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "compute/fold/page.hpp"
#include "compute/fold/totals.hpp"

namespace halvard::gateway {

/// A histogram's 64-bit counts, laid out for painting, whose cost is that of reading memory. So
/// each page is only as wide as its counts have needed, and changes wait until it is read: one pass
/// then makes them all, and leaves the bins in the cache.
class DenseBins {
 public:
  /// It settles unread once this much waits.
  static constexpr size_t kMaxChanges = 32;
  static constexpr size_t kMaxChangeBytes = size_t{16} << 20;

  using Parts = std::vector<HistogramCounts>;

  explicit DenseBins(uint32_t size = 0) : pages_(bins::pages_for(size)) {}

  /// A part that is malformed is left out, as is a page beyond the end.
  void add(Parts parts) { note({std::move(parts), false}); }
  void subtract(Parts parts) { note({std::move(parts), true}); }
  void assign(const Totals& totals, HistogramId id);
  void add(const Totals& totals, HistogramId id);
  /// It has the same size.
  void add(const DenseBins& other);

  /// Makes the changes that wait. Only after that may several threads read at once.
  void settle() const;
  /// Adds the counts from bin `first` on to `sums`.
  void add_to(size_t first, std::span<uint64_t> sums) const;

 private:
  /// Empty while all its counts are 0.
  using Page = std::variant<std::vector<uint16_t>, std::vector<uint32_t>, std::vector<uint64_t>>;

  struct Change {
    Parts parts;
    bool subtracting = false;
  };

  void note(Change change);

  mutable std::vector<Page> pages_;
  mutable std::vector<Change> changes_;
};

}  // namespace halvard::gateway
