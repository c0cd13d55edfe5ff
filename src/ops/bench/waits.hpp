#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "ops/bench/records.hpp"

namespace halvard::bench {

/// Milliseconds, by nearest rank. What never happened counts as infinite.
struct Spread {
  size_t count = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;
};

Spread spread_of(std::vector<double> samples);

/// The worst that any timed viewer saw from one fault until the next.
struct FaultCost {
  Fault fault;
  double wait_ms = 0;
  double gap_ms = 0;
};

struct Waits {
  /// What is measured: from the end of the warm-up until the last window should have closed.
  int64_t begin_ns = 0;
  int64_t end_ns = 0;
  double events_per_s = 0;
  size_t windows = 0;
  size_t partial_frames = 0;
  size_t timed_viewers = 0;

  /// From when a window should have closed to its complete frame, for each window at each viewer.
  Spread complete;
  /// The same for the windows of the warm-up.
  Spread warm_up;
  /// The steps that make up `complete`, in order.
  std::vector<std::pair<std::string, Spread>> stages;
  /// How many of `complete` took over 250 ms, or their pictures did, by their longest step.
  std::map<std::string, size_t> late;
  /// From a complete frame to the viewer's first picture that includes it.
  Spread picture;
  /// From when the window should have closed to that picture.
  Spread close_to_picture;
  /// From the end of a pulse's period until all its sources' parts were acknowledged.
  Spread acknowledged;
  /// Between a viewer's frames, leaving out corrections.
  double longest_gap_ms = 0;
  std::vector<FaultCost> faults;
  /// From when the last window should have closed until a viewer saw the final totals.
  std::optional<double> final_totals_ms;
};

/// Times come from the ledger, so the generator's and the viewers' clocks must agree.
/// Throws `Error` if the warm-up leaves no window.
Waits measure_waits(const Records& records, const Instrument& instrument, Duration warm_up);

}  // namespace halvard::bench
