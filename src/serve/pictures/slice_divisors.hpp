#pragma once

// What each slice of a histogram is divided by.

#include "serve/pictures/divisors.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// By slice. None if the histogram takes every pulse alike.
std::vector<Exposure> slices_in(const Instrument& instrument, const Summed& summed);

/// Whether its divisors take so long to work out that other pictures must not wait for them.
bool has_many_divisors(const Instrument& instrument, const HistogramSpec& spec);

/// Each slice's divisor. Those of a source are worked out once, when a bank of it is asked for.
class SliceDivisors {
 public:
  /// `instrument` outlives it. Without an axis of the pulse, the whole sum is the one slice.
  SliceDivisors(const Instrument& instrument, const Summed& summed);

  /// 1 if the histogram adds all banks.
  size_t banks() const { return sources_.size(); }
  const std::vector<Exposure>& slices() const { return slices_; }
  /// By slice. Its amounts are NaN where it adds banks that differ, which also spoils a sum of
  /// slices. No amount is withheld for its doubt.
  const std::vector<Divisor>& of(size_t bank);

 private:
  const Instrument& instrument_;
  std::vector<Exposure> slices_;
  /// By bank.
  std::vector<std::vector<SourceIndex>> sources_;
  std::map<std::vector<SourceIndex>, std::vector<Divisor>> known_;
};

/// Makes the sum's sources not live for the pulses in which its geometry lagged a motor.
void leave_out_lagging(const Instrument& instrument, Summed& summed);

/// The `divisors` of a picture whose first tile this is.
Json describe_divisors(const Instrument& instrument, const Summed& summed, const Tile& tile);

/// As `divisors_for`, but with an axis of the pulse, each of those is a run of one for each slice.
std::vector<double> divisors_for(const Normalisation& normalisation, const Instrument& instrument,
                                 const Summed& summed);

/// By how much each of those may be off.
std::vector<double> doubts_for(const Normalisation& normalisation, const Instrument& instrument,
                               const Summed& summed, std::vector<double> divisors);

/// 1 without an axis of the pulse.
size_t slices_per_bank(const HistogramSpec& spec);
/// Of a histogram with an axis, where each line of bins begins that a row of the tile adds up.
std::vector<uint32_t> first_bins(const Tile& tile, uint32_t row);

/// The bank is 0 in a histogram that adds all banks.
using SlicesByBank = std::map<size_t, std::set<uint32_t>>;
/// The slices of those bins: whose exposure the row's cells have.
SlicesByBank slices_joined(const Instrument& instrument, const HistogramSpec& spec,
                           const Tile& tile, uint32_t row);

enum class Amounts : uint8_t { kDivisors, kDoubts };

/// From either, one for each cell of a tile's row, or one for them all. A cell that joins slices
/// has the sum of theirs, and one that joins banks which differ has no divisor and their greatest
/// doubt.
std::vector<double> divisors_along(const Instrument& instrument, const HistogramSpec& spec,
                                   std::span<const double> divisors, const Tile& tile, uint32_t row,
                                   Amounts amounts = Amounts::kDivisors);

}  // namespace halvard::gateway
