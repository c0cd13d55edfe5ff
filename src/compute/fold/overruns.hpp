#pragma once

// A readout may hold its stamp through IDs that are skipped, are vetoed or have no charge. The
// window that has that stamp may be cut before those are known, so only its events can tell: their
// times overrun the next pulse that was due.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace halvard {

/// A pulse that is slightly off its time gives up to one in so many events an odd one.
inline constexpr uint64_t kEventsForEachStraggler = 1000;

/// What one source's unwrapped events show of how it stamps.
struct Overruns {
  /// By how many further due pulses they overran, the events of stamps that may have been held: the
  /// last stride before a window's end or such an ID.
  std::vector<uint64_t> at_ends;
  /// The same for the other stamps, which no readout can have held.
  std::vector<uint64_t> elsewhere;
  /// Whether any was stamped with another pulse than the one that made it, and than the latest in
  /// use. A readout that keeps to either goes by no skip.
  bool not_own = false;
  bool not_latest_used = false;
  /// The latest stamp of any in `at_ends`.
  Pulse latest;
  /// The events that came before their stamp's pulse.
  uint64_t early = 0;
  /// Those that are too slow for the band. If their stamp was held, a later pulse made them, and
  /// they have not taken its veto.
  uint64_t slow_at_ends = 0;
  uint64_t slow_elsewhere = 0;
  /// The first stamp that has a neutron of an earlier pulse, and so was surely not held through.
  std::optional<Pulse> first_renewed;

  /// A readout that overruns by habit does so at all stamps alike, and most are not a window's
  /// last.
  static bool stand_out(uint64_t at_ends, uint64_t elsewhere) { return at_ends > elsewhere / 2; }

  bool allow_hold() const { return not_own && not_latest_used && !at_ends.empty(); }
  bool show_hold() const {
    for (size_t due = 0; allow_hold() && due < at_ends.size(); ++due) {
      if (stand_out(at_ends[due], due < elsewhere.size() ? elsewhere[due] : 0)) return true;
    }
    return false;
  }
  /// How many events were stamped before the pulse that made them.
  uint64_t premature() const { return stand_out(slow_at_ends, slow_elsewhere) ? slow_at_ends : 0; }
  void add(bool at_end, size_t due, uint64_t events) {
    if (events == 0) return;
    std::vector<uint64_t>& counts = at_end ? at_ends : elsewhere;
    counts.resize(std::max(counts.size(), due + 1));
    counts[due] += events;
  }
  Overruns& operator+=(const Overruns& more) {
    for (size_t due = 0; due < more.at_ends.size(); ++due) add(true, due, more.at_ends[due]);
    for (size_t due = 0; due < more.elsewhere.size(); ++due) add(false, due, more.elsewhere[due]);
    if (more.first_renewed && more.first_renewed < first_renewed.value_or(Pulse::max()))
      first_renewed = more.first_renewed;
    early += more.early;
    slow_at_ends += more.slow_at_ends;
    slow_elsewhere += more.slow_elsewhere;
    latest = std::max(latest, more.latest);
    not_own = not_own || more.not_own;
    not_latest_used = not_latest_used || more.not_latest_used;
    return *this;
  }
  bool operator==(const Overruns&) const = default;
  MSGPACK_DEFINE(at_ends, elsewhere, not_own, not_latest_used, latest, early, slow_at_ends,
                 slow_elsewhere, first_renewed)
};

}  // namespace halvard
