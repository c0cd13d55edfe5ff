#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "compute/fold/counts.hpp"

namespace halvard {

/// 64-bit accumulators for any number of histograms. Memory is taken only for the stretches of
/// bins that are used, so a share of one bank costs that bank's bins.
class Totals {
 public:
  Totals();
  Totals(const Totals& other);
  Totals(Totals&& other) noexcept;
  Totals& operator=(Totals other) noexcept;
  ~Totals();

  /// Returns false if `counts` is malformed; the totals are then unusable.
  [[nodiscard]] bool add(const Counts& counts);
  const Tallies& tallies() const;
  /// Equal totals give equal bytes, however they were reached.
  Counts to_counts() const;
  /// Copies out a histogram's bins from `first` on. A histogram that was never added reads as 0.
  void read(HistogramId id, uint32_t first, std::span<uint64_t> out) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halvard
