#pragma once

// The vector half of event-to-bin. It estimates each event's place on an axis in single precision,
// with a bound on the error, and sets aside the few events that are too near an edge to be sure of.

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "compute/fold/locator.hpp"

namespace halvard {

/// An event's place, in bins from the low edge, is `u - shift`, or `ln(u) * bins_per_e` on a
/// logarithmic axis. `u` is its pixel's scale times its time of flight, or divided by it for Q.
struct AxisModel {
  bool divides = false;
  bool logarithmic = false;
  uint32_t bins = 0;
  float shift = 0;
  float bins_per_e = 0;
  /// By slot. NaN for a pixel that the histogram does not cover. Only the parts in use are filled.
  std::unique_ptr<float[]> scales;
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
  uint32_t group_at(uint32_t slot) const {
    return groups.empty() ? group_by_formula(slot) : groups[slot];
  }
};

struct Estimates {
  using EventArray = std::array<uint32_t, events::kBlockEvents + kEventLanes>;

  /// The results of the events that are surely binned.
  alignas(64) EventArray results{};
  size_t binned = 0;
  /// The positions in `Hits` of those that may be.
  EventArray doubts{};
  size_t doubtful = 0;
};

/// The name of the instruction set that the vector code uses here.
const char* vector_target();

void estimate(const AxisModel& model, const Hits& hits, Estimates& estimates);

}  // namespace halvard
