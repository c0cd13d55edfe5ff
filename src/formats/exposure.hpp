#pragma once

// What counts are normalised by.

#include <cstdint>
#include <vector>

#include "compute/fold/counts.hpp"
#include "formats/source_record.hpp"

namespace halvard {

/// The declared pulses that one source was live for, and its events that were not saved.
struct Live {
  uint64_t pulses = 0;
  uint64_t good_pulses = 0;
  /// Of the pulses that are not vetoed.
  double charge_uah = 0;
  /// As in `PulseInfo`.
  uint64_t skipped = 0;
  /// As in `Gaps`.
  uint64_t left_out = 0;
  /// Of `pulses` and `skipped`, those for which the run was held. They do not count as time.
  uint64_t held = 0;

  void add(const PulseInfo& pulse);
  Live& operator+=(const Live& more);
  double seconds(double pulse_hz) const {
    return static_cast<double>(pulses + skipped - held) / pulse_hz;
  }
  bool operator==(const Live&) const = default;
  MSGPACK_DEFINE(pulses, good_pulses, charge_uah, skipped, left_out, held)
};

/// Exactly the pulses that a sum covers. A source's counts are normalised by `of(source)`.
struct Exposure {
  uint64_t pulses = 0;
  uint64_t good_pulses = 0;
  /// Of the pulses that are not vetoed.
  double charge_uah = 0;
  /// By source.
  std::vector<Tallies> tallies;
  /// As in `PulseInfo`.
  uint64_t skipped = 0;
  /// By source. Empty in what was stored before this was recorded.
  std::vector<Live> live;
  /// The versions of the description at its first and its last pulse.
  uint64_t first_revision = 0;
  uint64_t last_revision = 0;
  /// As in `Live`.
  uint64_t held = 0;

  /// What a source has that is live throughout.
  Live whole() const { return {pulses, good_pulses, charge_uah, skipped, 0, held}; }
  Live of(SourceIndex source) const;
  Tallies tallies_of(SourceIndex source) const;
  /// How many pulse periods it lasts.
  uint64_t periods() const { return pulses + skipped; }
  /// For how long it counted.
  double seconds(double pulse_hz) const { return whole().seconds(pulse_hz); }
  Exposure& operator+=(const Exposure& more);
  MSGPACK_DEFINE(pulses, good_pulses, charge_uah, tallies, skipped, live, first_revision,
                 last_revision, held)
};

struct Frame;

/// A source adds its pulses once some of its counts are in the frame.
Exposure exposure_of(const Frame& frame);

}  // namespace halvard
