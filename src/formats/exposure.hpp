#pragma once

// What counts are normalised by.

#include <cstdint>
#include <optional>
#include <vector>

#include "compute/fold/counts.hpp"
#include "formats/missed_pulses.hpp"
#include "formats/source_record.hpp"
#include "formats/unrest.hpp"

namespace halvard {

inline constexpr double kMostBeamDoubt = 0.1;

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
  Surplus surplus;
  Spells spells;
  /// It follows from a whole sum, so it is neither stored nor added up. `Exposure::of` sets it.
  std::optional<Leeway> leeway;
  /// The most beam, in a `Flight`'s units, whose events were written off for some of its pixels.
  double lost_beam = 0;
  Misses misses;

  void add(const PulseInfo& pulse);
  /// By what fraction its rates by charge may be off, at any wavelength. It stops at 1.
  double beam_doubt() const { return doubt_by({}); }
  /// The same for its rates by a monitor, whose counts are scaled from its charge to this one's.
  double doubt_by(const Live& monitor) const;
  Live& operator+=(const Live& more);
  double seconds(double pulse_hz) const {
    return static_cast<double>(pulses + skipped - held) / pulse_hz;
  }
  bool operator==(const Live&) const = default;
  MSGPACK_DEFINE(pulses, good_pulses, charge_uah, skipped, left_out, held, surplus, spells,
                 lost_beam, misses)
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
  /// Those in windows whose frames have a `doubted_by`.
  uint64_t doubtful_pulses = 0;
  Unrest unrest;
  /// As in `Frame`, or an even number if its frames differ in it.
  uint64_t mask = 0;

  /// The hash of the mask, if all its pulses are known to have had the same.
  std::optional<uint64_t> one_mask() const;
  /// What a source has that is live throughout.
  Live whole() const { return {pulses, good_pulses, charge_uah, skipped, 0, held}; }
  Live of(SourceIndex source) const;
  Tallies tallies_of(SourceIndex source) const;
  Ends ends_of(SourceIndex source) const;
  /// The beam that makes so many of the source's events, on average.
  double beam_of_events(SourceIndex source, uint64_t events) const;
  /// The most beam that can have made so many `premature` events of a source, in the pulses that
  /// `part` has of this sum and in those just after its `stretches`.
  double premature_beam(SourceIndex source, uint64_t events, const Live& part,
                        uint64_t stretches) const;
  /// The greatest of any source.
  double beam_doubt() const;
  /// The greatest of any detector's or monitor's rate by any monitor.
  double monitor_doubt(const Instrument& instrument) const;
  /// How many pulse periods it lasts.
  uint64_t periods() const { return pulses + skipped; }
  /// For how long it counted.
  double seconds(double pulse_hz) const { return whole().seconds(pulse_hz); }
  Exposure& operator+=(const Exposure& more);
  MSGPACK_DEFINE(pulses, good_pulses, charge_uah, tallies, skipped, live, first_revision,
                 last_revision, held, doubtful_pulses, unrest, mask)
};

struct Frame;

/// A source adds its pulses once some of its counts are in the frame.
Exposure exposure_of(const Frame& frame);
/// Adds the window's to each source, for the pulses that the frame has it live for.
void add_flights(const Window& window, const Frame& frame, Exposure& exposure);

}  // namespace halvard
