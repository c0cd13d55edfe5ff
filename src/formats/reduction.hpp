#pragma once

// A reduction counts a run's saved events again, into one histogram. Its order and its result are
// bodies of entries of the catalogue, and the run's record points to them.

#include "formats/exposure.hpp"
#include "formats/late_doubts.hpp"
#include "formats/late_part.hpp"
#include "formats/rivals.hpp"
#include "formats/run_plan.hpp"

namespace halvard {

/// From `low` up to, but not including, `high`.
struct SensorRange {
  std::string sensor;
  double low = 0;
  double high = 0;
  MSGPACK_DEFINE(sensor, low, high)
};

/// A pulse that fails any of this is in no exposure, and its events are tallied as vetoed.
struct PulseFilter {
  PulseRange pulses{{}, Pulse::max()};
  std::vector<SensorRange> sensors;
  MSGPACK_DEFINE(pulses, sensors)
};

struct ReductionOrder {
  /// Whole windows, from a run's first.
  PulseRange pulses;
  HistogramSpec histogram;
  /// These three stand in for what was in force at each pulse.
  std::optional<std::vector<PixelRange>> mask;
  std::optional<uint32_t> veto_mask;
  Parts parts;
  PulseFilter filter;
  /// The run's when this was ordered, for the sensors of the filter and of the axes.
  LateDoubts late_doubts;
  MSGPACK_DEFINE(pulses, histogram, mask, veto_mask, parts, filter, late_doubts)
};

struct ReductionResult {
  /// The windows that were read: those in which a neutron of the filter's pulses may have arrived.
  PulseRange pulses;
  Exposure exposure;
  Counts counts;
  /// The run's late part as it stood. Its events of those windows are in the next two.
  LatePart late;
  Counts late_counts;
  /// By source.
  std::vector<Tallies> late_tallies;
  /// Some of those events had been deleted.
  bool lacks_late = false;
  /// By motor, the extremes of its readings in the good pulses.
  std::map<std::string, ValueRange> motors;
  /// From the first to the last stamp that an event of a pulse which passed the filter may have.
  PulseRange stamps;
  /// The versions of the settings at such stamps of the good pulses, rising. Empty if not known.
  std::vector<uint64_t> versions;
  /// The order's late doubts, which 6bf92923 ignores, and the rivals that they stand for.
  LateDoubts heeded;
  SensorRivals late_rivals;

  /// What its counts cover. A result that has no `stamps` may cover all that was read.
  PulseRange covered() const { return stamps.empty() ? pulses : stamps; }
  MSGPACK_DEFINE(pulses, exposure, counts, late, late_counts, late_tallies, lacks_late, motors,
                 stamps, versions, heeded, late_rivals)
};

/// What a run's record says of one of its reductions.
struct Reduction {
  /// Its id is this and the offset of its order, so it is none of the run's own binnings.
  static constexpr HistogramId kIdBit = 1U << 31;

  HistogramSpec spec;
  /// That of the command, so that a repeat has no second effect.
  uint64_t command = 0;
  std::string by;
  int64_t ordered_ns = 0;
  /// A JSON object, which says for users what the order changes.
  std::string options;
  Offset order_at;
  /// How many events have been counted so far.
  uint64_t events = 0;
  /// It ends with one of these, and never changes after that.
  std::optional<Offset> result_at;
  std::string failure;

  bool is_pending() const { return !result_at && failure.empty(); }
  MSGPACK_DEFINE(spec, command, by, ordered_ns, options, order_at, events, result_at, failure)
};

}  // namespace halvard
