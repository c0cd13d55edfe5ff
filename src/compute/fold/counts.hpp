#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/codec.hpp"
#include "compute/fold/overruns.hpp"
#include "compute/fold/trail.hpp"

namespace halvard {

/// Where events went before any histogram saw them. For each histogram,
/// binned + outside + masked + unknown + vetoed + undeclared + not_live + shut_out = saved.
struct Tallies {
  uint64_t saved = 0;
  uint64_t vetoed = 0;
  uint64_t unknown = 0;
  uint64_t masked = 0;
  /// Of pulses that the timing system never declared, which have no charge.
  uint64_t undeclared = 0;
  /// Of pulses that their source was not live for.
  uint64_t not_live = 0;
  /// Of the counted ones, those that the choppers' band cannot explain. They have no time of
  /// flight.
  uint64_t out_of_band = 0;
  /// Likewise, but not counted. Only windows without `counts_out_of_band` have any.
  uint64_t shut_out = 0;
  Overruns overruns;
  Trail trail;

  /// Those that reach the histograms.
  uint64_t counted() const {
    return saved - vetoed - unknown - masked - undeclared - not_live - shut_out;
  }
  uint64_t all_out_of_band() const { return out_of_band + shut_out; }
  /// If so, nothing bounds its lags.
  bool stamps_ahead() const { return overruns.early > saved / kEventsForEachStraggler; }
  Tallies& operator+=(const Tallies& more) {
    saved += more.saved;
    vetoed += more.vetoed;
    unknown += more.unknown;
    masked += more.masked;
    undeclared += more.undeclared;
    not_live += more.not_live;
    out_of_band += more.out_of_band;
    shut_out += more.shut_out;
    overruns += more.overruns;
    trail += more.trail;
    return *this;
  }
  /// Without the trail, which the same events lack where an earlier release folded them.
  bool operator==(const Tallies& other) const {
    const auto sums = [](const Tallies& one) {
      return std::tie(one.saved, one.vetoed, one.unknown, one.masked, one.undeclared, one.not_live,
                      one.out_of_band, one.shut_out, one.overruns);
    };
    return sums(*this) == sums(other);
  }
  MSGPACK_DEFINE(saved, vetoed, unknown, masked, undeclared, not_live, shut_out, overruns,
                 out_of_band, trail)
};

struct HistogramCounts {
  HistogramId id = 0;
  /// How many bins the whole histogram has. A sum has the most of any part, since stored parts may
  /// lack a ledger's later sheets.
  uint32_t size = 0;
  uint64_t binned = 0;
  /// Off its axis, or from a pixel or monitor that it does not cover.
  uint64_t outside = 0;
  /// The non-zero bins, sparse or dense, with counts of up to 64 bits.
  Bytes bins;
  MSGPACK_DEFINE(id, size, binned, outside, bins)
};

/// Counts as they travel and are stored: a delta, a sum of deltas, or totals.
struct Counts {
  Tallies tallies;
  /// In order of id.
  std::vector<HistogramCounts> histograms;
  MSGPACK_DEFINE(tallies, histograms)
};

/// The sum of `parts`, or nothing if one is malformed. Histograms with different ids stay apart.
[[nodiscard]] std::optional<Counts> merge(std::span<const Counts> parts);

}  // namespace halvard
