#pragma once

// A run has two parts. Its totals, the on-time part, are the sum of its windows. The late part has
// the events that were saved after their source had closed their pulse, and only grows.

#include <map>
#include <optional>

#include "base/pulse_ranges.hpp"
#include "compute/fold/counts.hpp"

namespace halvard {

/// A source's late events in the pulses of one version of the settings.
struct LateUnderSettings {
  /// Any one of those pulses. No histogram's span begins or ends among them.
  Pulse pulse;
  uint64_t events = 0;
  MSGPACK_DEFINE(pulse, events)
};

/// What one source has in a run's late part.
struct LateSource {
  /// It has all the run's late events in the source's entries from `begin` up to `end`.
  Offset begin;
  Offset end;
  /// They cover the watermarks under which those came.
  PulseRanges came_in;
  Tallies tallies;
  /// By histogram, those of the pulses that it spans.
  std::map<HistogramId, Tallies> spanned;
  /// By histogram, the same as `end` for the pulses that a backfill has added to its span.
  std::map<HistogramId, Offset> backfilled;
  /// By version. They say how many events a histogram must have. Earlier releases kept none.
  std::map<uint64_t, LateUnderSettings> by_settings;
  /// That of the entry before `end`. Unlike offsets, it does not recur after a restore. Earlier
  /// releases kept none.
  int64_t received_ns = 0;

  Tallies spanned_by(HistogramId id) const {
    return spanned.contains(id) ? spanned.at(id) : Tallies();
  }
  MSGPACK_DEFINE(begin, end, came_in, tallies, spanned, backfilled, by_settings, received_ns)
};

struct LatePart {
  /// The entry of the catalogue whose body is its `Counts`. Nothing while it is empty.
  std::optional<Offset> at;
  std::map<SourceIndex, LateSource> sources;

  const LateSource& of(SourceIndex source) const {
    static const LateSource kNone;
    return sources.contains(source) ? sources.at(source) : kNone;
  }
  MSGPACK_DEFINE(at, sources)
};

/// How far a source's late events of one run were known at some time. The late part knows them by
/// their entries, and frames by the watermarks under which they came. Either may be ahead.
struct LateReach {
  Offset end;
  Pulse came_before;

  bool covers(Offset entry, Pulse came_at) const { return entry < end || came_at < came_before; }
  auto operator<=>(const LateReach&) const = default;
  MSGPACK_DEFINE(end, came_before)
};

}  // namespace halvard
