#pragma once

#include <array>

#include "compute/fold/folder.hpp"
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

/// How many of a block's times are over a period, how many of those overran, and how many of those
/// are too slow for the band.
struct LongTimes {
  uint64_t all = 0;
  uint64_t overruns = 0;
  uint64_t slow = 0;
};

/// Finds the pulse that made each of one source's events, and its whole flight.
class Unwrapper {
 public:
  /// Both outlive it.
  Unwrapper(const SourceLayout& layout, const Band& band)
      : layout_(layout), band_(band), paths_m_(layout.slots) {}

  /// Leaves out the events whose own pulse is vetoed or undeclared, and adds them to `tallies`.
  /// Those that are out of band stay, with a flight of NaN. The result lasts until the next call.
  Hits unwrap(Hits hits, const PulseBlocks& pulse, Tallies& tallies);
  /// Of hits that are not unwrapped yet.
  LongTimes note_overruns(const Hits& hits, const PulseBlocks& pulse, Tallies& tallies);

 private:
  UnwrapRule rule_at(Pulse stamp) const {
    return {band_, layout_.instrument.pulse_hz, stamp, layout_.instrument.emission_delay_ns()};
  }
  /// As `sift`, and leaves out those that are out of band too.
  void shut_out(Hits& hits, const RecentPulses& recent, Tallies& tallies);
  const double* paths_of(const Hits& hits);
  uint64_t count_slow(const Hits& hits, const UnwrapRule& rule);
  void sift(Hits& hits, const RecentPulses& recent, Tallies& tallies);

  UnwrappedEvents events_;
  const SourceLayout& layout_;
  const Band& band_;
  SlotTable<double> paths_m_;
};

}  // namespace halvard
