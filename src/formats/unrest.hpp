#pragma once

// A `Surplus` bounds a rate only while each wavelength keeps its lag. Where something shows that it
// may not have, the bound needs only that no lag is over the longest: a stretch of IDs gains at
// most the beam in flight as it begins, and loses at most that in flight as it ends.
// Amounts of beam are in a `Flight`'s units.

#include <optional>

#include "formats/flight.hpp"

namespace halvard {

/// Of some stretches of IDs, added up.
struct Ends {
  uint64_t stretches = 0;
  double flying_in = 0;
  double flying_out = 0;
  /// What arrives before their first pulse that anchors, and may be stamped with a pulse before the
  /// stretch.
  double skipped = 0;

  Ends& operator+=(const Ends& more);
  bool operator==(const Ends&) const = default;
  MSGPACK_DEFINE(stretches, flying_in, flying_out, skipped)
};

/// The unbroken stretches of IDs under a band that one source has in a sum.
class Spells {
 public:
  struct Spell {
    PulseRange ids;
    /// The last of them that `anchors`.
    std::optional<Pulse> anchor;
    Ends ends;
    bool operator==(const Spell&) const = default;
    MSGPACK_DEFINE(ids, anchor, ends)
  };

  void add(const Spell& spell);
  Spells& operator+=(const Spells& more);
  /// Nothing is lost to a hold at the start of a stretch whose first stamp is `renewed`.
  Ends ends(std::optional<Pulse> renewed) const;
  /// Whether every hold of a stamp up to this one has ended within the stretch in which it began.
  bool end_holds_up_to(Pulse stamp) const;
  /// Its IDs, if they are one stretch.
  std::optional<PulseRange> only_stretch() const;
  bool operator==(const Spells&) const = default;
  MSGPACK_DEFINE(latest_, older_)

 private:
  /// In order. Only these can still be joined.
  std::vector<Spell> latest_;
  Ends older_;
};

/// Changes of period.
struct Flips {
  uint64_t all = 0;
  /// Those under the latest geometry, and the most under any one.
  uint64_t latest = 0;
  uint64_t most = 0;
  /// Those that a neutron may have met while the band or a distance changed.
  uint64_t moving = 0;

  /// All but those at which each wavelength had one lag.
  uint64_t loose() const { return all - most + moving; }
  MSGPACK_DEFINE(all, latest, most, moving)
};

/// What may have changed the lags of any source in a sum, or cut its slices into stretches.
struct Unrest {
  /// Whether the band or a distance was not the same for all its neutrons.
  bool moved = false;
  /// That of a `FlightPlan`, if it has a window under a band.
  std::optional<uint32_t> geometry;
  /// The most that was ever in flight, and the most of that which only a motor's readings tell of.
  double flying = 0;
  double strayed = 0;
  /// The most of any `Passage`, and the sum.
  double arriving = 0;
  double misjudged = 0;
  Flips flips;
  RunId first_run = kNoRun;
  RunId last_run = kNoRun;
  /// The latest stretches that a histogram which awaits sensors may lack, and how many came before.
  PulseRanges unplaced;
  uint64_t older_unplaced = 0;

  Unrest& operator+=(const Unrest& more);
  MSGPACK_DEFINE(moved, geometry, flying, strayed, arriving, misjudged, flips, first_run, last_run,
                 unplaced, older_unplaced)
};

/// How far the beam that made some events may lie beyond the range of their `Surplus`.
struct Leeway {
  double below = 0;
  double above = 0;
  bool operator==(const Leeway&) const = default;
};

/// What was seen of a sum's or a slice's lags.
struct Upsets {
  bool moved = false;
  /// The most that stamps which were held past its ends can have brought.
  double held = 0;
  double misjudged = 0;
  /// The beam of pulses that do not count, whose events were stamped before them and so do.
  double premature = 0;
  /// As in `Misses`.
  double misplaced = 0;
};

/// A hold that began before a stretch shows in none of its events, so it is always allowed for.
Leeway leeway_of(const Surplus& surplus, const Ends& ends, const Upsets& upsets);

struct Window;

Unrest unrest_of(const Window& window, const Strays& strays);

}  // namespace halvard
