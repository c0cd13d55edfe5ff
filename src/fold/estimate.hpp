#pragma once

// The vector half of event-to-bin. It estimates each event's place on an axis in single precision,
// with a bound on the error, and sets aside the few events that are too near an edge to be sure of.

#include <cstdint>
#include <limits>
#include <vector>

#include "fold/locator.hpp"

namespace halvard {

/// An event's place, in bins from the low edge, is `u - shift`, or `ln(u) * bins_per_e` on a
/// logarithmic axis. `u` is its pixel's scale times its time of flight, or divided by it for Q.
struct AxisModel {
  /// A scale that has not been worked out. Its pixel's events are all doubtful.
  static constexpr float kNotYet = std::numeric_limits<float>::infinity();

  bool divides = false;
  bool logarithmic = false;
  uint32_t bins = 0;
  float shift = 0;
  float bins_per_e = 0;
  /// By slot. NaN for a pixel that the histogram does not cover.
  std::vector<float> scales;
  /// An event's result is `origin + its pixel's group * bins + its bin`.
  uint32_t origin = 0;
  /// By slot, unless `trunc(slot * group_slope + group_start)` gives every group.
  std::vector<uint32_t> groups;
  float group_slope = 0;
  float group_start = 0;

  uint32_t group_by_formula(uint32_t slot) const {
    return static_cast<uint32_t>(
        static_cast<int32_t>(static_cast<float>(slot) * group_slope + group_start));
  }
};

struct Estimates {
  /// The results of the events that are surely binned.
  alignas(64) EventArray<uint32_t> results{};
  size_t binned = 0;
  /// The positions in `Hits` of those that may be.
  EventArray<uint32_t> doubts{};
  size_t doubtful = 0;
};

void estimate(const AxisModel& model, const Hits& hits, Estimates& estimates);

}  // namespace halvard
