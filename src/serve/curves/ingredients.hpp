#pragma once

// All that a curve is made from. It is copied out of the sums, so that another thread can go on.

#include <functional>
#include <set>

#include "serve/api/curve.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// One histogram over some pulses, as one tile.
struct Counted {
  HistogramSpec spec;
  Extent extent;
  Tile tile;
  std::vector<uint64_t> counts;
  /// By cell: its charge, or the counts of `monitor`. It is 0 if no one number is right.
  std::vector<double> divisors;
  /// By how much each of those may be off, since other pulses made some of the events. It may be
  /// empty.
  std::vector<double> doubts;
  std::optional<SourceIndex> monitor;
  /// Of its pixels, sorted.
  std::vector<PixelRange> mask;
  /// Those of its description that bear on it. Tables have their values only if they are needed.
  Parts parts;
  /// The names of those that changed during its pulses.
  std::set<std::string> changed;
  /// If its bins of energy transfer are each to be weighed: the counts of `unjoined_tile`.
  std::vector<uint64_t> unjoined;
  /// Fills in `divisors` and `doubts`, if that is still to be done. It takes the first description.
  std::function<void(const Instrument&, Counted&)> find_divisors;
  /// Why it has no divisors, if it is of a scan's run that has none.
  std::string left_out;

  bool has_divisor() const {
    return std::ranges::any_of(divisors, [](double divisor) { return divisor > 0; });
  }
  /// All that its monitor counted in its pulses.
  double monitor_total() const {
    return static_cast<double>(extent.exposure.tallies_of(monitor.value()).counted());
  }
};

/// A monitor before the sample, and one behind it.
struct MonitorPair {
  Counted before;
  Counted after;
};

struct Stack;

/// One of the runs of a term, or a whole scan.
struct Measurement {
  Counted detectors;
  /// The spectrum of the monitor that `detectors` are divided by. Where the run gives its own
  /// transmission, the monitor before the sample cancels, and this is the one behind it.
  std::optional<Counted> flux;
  /// If another run gives it.
  std::optional<MonitorPair> transmission;
  /// The monitor before the sample, if there is a `flux`.
  std::optional<SourceIndex> incident;
  /// A scan's. It has each cell's exposure, and so stands in for the rest.
  std::shared_ptr<const Stack> stack;
};

struct Ingredients {
  using Term = std::vector<Measurement>;

  Recipe recipe;
  Term sample;
  Term background;
  Term reference;
  Term reference_background;
  std::optional<MonitorPair> empty_beam;
  /// If the background is of other pixels and not divided by solid angles, how many the sample has
  /// for each of those.
  std::optional<double> pixels_over_backgrounds;
  /// It changes with any of their counts.
  uint64_t version = 0;
  bool complete = true;
  /// By run, the late events that its counts lack. Nothing if it is not known whether it has any.
  std::map<RunId, std::optional<uint64_t>> late_left_out;
  /// The `notes_from_run` of all their sums.
  std::set<std::string> run_notes;
};

}  // namespace halvard::gateway
