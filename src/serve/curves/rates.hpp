#pragma once

#include "serve/curves/curve_maker.hpp"
#include "serve/curves/ki_over_kf.hpp"
#include "serve/curves/stack.hpp"
#include "serve/curves/transmission.hpp"
#include "serve/curves/uncertain.hpp"
#include "serve/curves/weak_divisors.hpp"

namespace halvard::gateway {

/// Equal for sums of the same events, such as a histogram and a reduction that changes nothing.
std::string events_of(const Counted& counted);

/// Numbers the independent counts of one curve. The same counts get the same numbers.
class Inputs {
 public:
  /// Each gives the first of a number for each cell.
  size_t of_counts(const Counted& counted);
  size_t of_total(const Counted& counted);
  size_t of_divisors(const Counted& counted);
  size_t of_doubts(const Counted& counted);
  /// Of a scan, whose runs' monitors have been added up.
  size_t of_exposures(const Counted& counted);
  size_t of_choices(const Counted& counted);

  double error_of(const Uncertain& value) const;
  /// Doubts are bounds, and bias nothing.
  double covariance(const Uncertain& one, const Uncertain& other, bool with_doubts = false) const;
  /// It is NaN unless `below` is above 0. The mean of 1 / n is more than 1 over the mean of n, and
  /// this takes that bias off: over independent counts, it divides by n + 1.
  Uncertain quotient(Uncertain above, const Uncertain& below) const;
  /// A quotient that is to be part of a divisor. It keeps its whole relative error, since the last
  /// division allows for few counts.
  Uncertain factor(Uncertain above, const Uncertain& below) const;
  /// The sum of its terms that are doubts.
  double doubt_of(const Uncertain& value) const;

 private:
  size_t take(const std::string& what, const Counted& counted);
  Uncertain divide(Uncertain above, const Uncertain& below, double least_shrunk) const;

  std::map<std::string, size_t> firsts_;
  std::vector<bool> is_doubt_;
  /// It has a 0 for each input, between calls.
  mutable std::vector<double> scratch_;
};

/// What the beam had at some wavelengths: a monitor's counts in each bin, times one factor.
struct Flux {
  Stretch bins;
  const Counted* spectrum = nullptr;
  size_t first_input = 0;
  Uncertain factor{1};
  double coarseness = 0;
};

/// Where a spectrum changes so sharply within a bin that cells may be off by more than their
/// errors.
struct SharpEdges {
  const Counted* spectrum = nullptr;
  /// It has the bin that matters most to each such cell.
  Stretch bins{SIZE_MAX, 0};
  size_t cells = 0;
};

/// One term of a curve: its runs' counts added, over their exposures added.
class Rates {
 public:
  /// `term`, `empty_beam` and `inputs` outlive it.
  Rates(const Instrument& first, const Ingredients::Term& term,
        const std::optional<MonitorPair>& empty_beam, Inputs& inputs,
        const FindAcceptance& find_acceptance);

  /// By how much a cell's exposure may be off for the spectrum's shape within bins.
  struct Unresolved {
    double sum = 0;
    /// The largest part of that, and where it comes from.
    double most = 0;
    const Counted* spectrum = nullptr;
    size_t bin = 0;

    void add(double part, const Counted& its_spectrum, size_t its_bin);
    /// Adds the cell to `edges` if it may be off by more than its error, and says so.
    bool tell(SharpEdges& edges, double counts, double exposure) const;
  };

  /// How much of a cell's flux may have had another transmission than its stretch's. It leaves out
  /// the measured ones, since choosing cells by those would bias them.
  struct Blur {
    double uneven = 0;
    double flux = 0;
  };

  /// What a cell's rate is the quotient of.
  struct Fraction {
    Uncertain counts;
    Uncertain exposure;
    Unresolved sharp;
    Unresolved hidden;
    Blur blur;
  };

  Fraction parts_at(uint32_t row, uint32_t column) const;
  /// It is 0 for a term without runs.
  Uncertain at(uint32_t row, uint32_t column);
  /// Adds each cell's parts. The term has runs.
  void add_to(std::span<StackedCell> cells) const;
  /// Those of the cells that `at` has given.
  const SharpEdges& sharp_edges() const { return sharp_edges_; }
  /// Those that noise may hide in a spectrum's outermost bins, for the other cells.
  const SharpEdges& hidden_edges() const { return hidden_edges_; }
  /// How many have no value, since they have only a part of a wide stretch.
  size_t cells_in_wide() const { return cells_in_wide_; }
  /// How many have none, since their monitor has too few counts.
  size_t weak_cells() const { return weak_cells_; }

 private:
  struct Run {
    const Counted* detectors = nullptr;
    size_t counts_input = 0;
    size_t divisors_input = 0;
    size_t doubts_input = 0;
    /// Whether its counts are some of those that it is divided by.
    bool is_in_divisor = false;
    std::shared_ptr<const Acceptance> acceptance;
    /// By cell, if the counts are weighed.
    std::vector<Weighed> weighed;
    /// That behind the sample, if there is a transmission.
    std::vector<Flux> flux;
    /// By bin, that of the spectrum which its flux has.
    std::vector<Slope> slopes;
    /// That monitor's counts of any wavelength, in the pulses of its histogram.
    double flux_counts = 0;
    /// By what fraction one wavelength's part of those may be off.
    double flux_doubt = 0;
    const Stack* stack = nullptr;

    void add_stacked(size_t cell, Fraction& parts) const;
    Uncertain counts_in(size_t cell) const;
    void add_exposure(uint32_t row, uint32_t column, Uncertain& exposure, Unresolved& sharp,
                      Unresolved& hidden, Blur& blur) const;
  };

  const Inputs& inputs_;
  std::vector<Run> runs_;
  SharpEdges sharp_edges_;
  SharpEdges hidden_edges_;
  size_t cells_in_wide_ = 0;
  std::vector<Choice> choices_;
  size_t choices_input_ = 0;
  size_t weak_cells_ = 0;
};

}  // namespace halvard::gateway
