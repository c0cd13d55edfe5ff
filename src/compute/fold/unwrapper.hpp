#pragma once

#include <array>

#include "compute/fold/locator.hpp"
#include "compute/fold/source_layout.hpp"
#include "model/instrument/band.hpp"

namespace halvard {

/// By event of a block.
struct UnwrappedEvents {
  alignas(64) std::array<double, events::kBlockEvents> paths_m{};
  alignas(64) std::array<double, events::kBlockEvents> flights_ns{};
  alignas(64) std::array<float, events::kBlockEvents> rounded_ns{};
  alignas(64) std::array<int32_t, events::kBlockEvents> lags{};
  alignas(64) std::array<uint32_t, events::kBlockEvents> slots{};
};

/// Finds the pulse that made each of one source's events, and its whole flight.
class Unwrapper {
 public:
  /// Both outlive it.
  Unwrapper(const SourceLayout& layout, const Band& band)
      : layout_(layout), band_(band), paths_m_(layout.slots) {}

  /// Leaves out the events that are out of band, or whose own pulse is vetoed or undeclared, and
  /// adds them to `tallies`. The result lasts until the next call.
  Hits unwrap(Hits hits, Pulse stamp, const RecentPulses& recent, Tallies& tallies);

 private:
  void sift(Hits& hits, const RecentPulses& recent, Tallies& tallies);

  UnwrappedEvents events_;
  const SourceLayout& layout_;
  const Band& band_;
  SlotTable<double> paths_m_;
};

}  // namespace halvard
