#pragma once

#include "serve/curves/curve_maker.hpp"
#include "serve/curves/ki_over_kf.hpp"
#include "serve/curves/uncertain.hpp"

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
  size_t size() const { return size_; }

 private:
  size_t take(const std::string& what, const Counted& counted);

  std::map<std::string, size_t> firsts_;
  size_t size_ = 0;
};

/// One term of a curve: its runs' counts added, over their exposures added.
class Rates {
 public:
  /// `term` outlives it.
  Rates(const Instrument& first, const Ingredients::Term& term,
        const std::optional<MonitorPair>& empty_beam, Inputs& inputs,
        const FindAcceptance& find_acceptance);

  /// It is 0 for a term without runs.
  Uncertain at(uint32_t row, uint32_t column) const;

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
    /// By wavelength, the monitor's counts times what they lack of the transmission.
    std::vector<Uncertain> flux;
    /// That monitor's counts of any wavelength, in the pulses of its histogram.
    double flux_counts = 0;
    /// By what fraction one wavelength's part of those may be off.
    double flux_doubt = 0;

    Uncertain counts_in(size_t cell) const;
    void add_exposure(uint32_t row, uint32_t column, Uncertain& exposure) const;
  };

  std::vector<Run> runs_;
};

}  // namespace halvard::gateway
