#pragma once

#include <string>
#include <vector>

#include "recount/counter.hpp"

namespace halvard::recount {

/// Counts the run's raw events on all cores. `progress` is told the events so far about ten times a
/// second, on the caller's thread. Throws `Error` if any of them cannot be read.
Sums count_run(History& history, const Run& run, const std::function<void(uint64_t)>& progress);

struct Verdict {
  uint64_t events = 0;
  /// How many bins were compared, and how many of them differ.
  uint64_t bins = 0;
  uint64_t different_bins = 0;
  /// Plain sentences. Only the first few bins of a histogram get one.
  std::vector<std::string> differences;

  bool equal() const { return differences.empty(); }
};

/// Compares every bin and tally, and the pulses and charge, with those that the root committed.
Verdict compare(const Instrument& instrument, const Run& run, const Sums& sums);

}  // namespace halvard::recount
