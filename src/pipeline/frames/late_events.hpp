#pragma once

#include <map>

#include "formats/frame_commit.hpp"
#include "formats/late_part.hpp"

namespace halvard {

/// Adds pulses that are not before any in `ranges`. Past 16 ranges, the last grows to cover them.
void note_arrival(PulseRanges& ranges, PulseRange pulses);

/// The late events that one source saved during one window, and what else it told of earlier ones.
struct LateEvents {
  /// The commit that told of them.
  Offset at;
  SourceIndex source = 0;
  PulseRange window;
  std::map<Pulse, uint64_t> by_pulse;
  /// As `Commit::late_due`.
  bool due = false;
  /// Both as in `Gaps`.
  PulseRanges shut_out;
  SensorDoubts doubts;

  /// Tallies those of the run's pulses, and returns whether that changed it. A source's windows
  /// must come in order, and one that comes again is not tallied again.
  bool add_to(RunSummary& run) const;
  /// Forgets what is of no other run.
  void drop_within(const RunPlan& plan);
  /// The first pulse that it tells of, or else `Pulse::max()`.
  Pulse earliest() const;
  MSGPACK_DEFINE(at, source, window, by_pulse, due, shut_out, doubts)
};

/// Those that its sources told of, and one for each source whose events were shut out.
std::map<SourceIndex, Omissions> omissions_of(const RunSummary& run);

/// It rises from 0 whenever a late reading, or events that were shut out, change what a file of the
/// finished run would say.
uint64_t amount_of_late_doubt(const RunSummary& run);

/// The late events that frames have told of, and that their runs' late parts may still lack.
struct LateBacklog {
  /// By source, they cover the windows during which those came. None is empty.
  std::map<SourceIndex, PulseRanges> came_in;
  /// How often a backfill has put earlier windows back.
  uint64_t backfills = 0;

  /// The run's late events must be counted again, into a histogram that it has gained.
  void put_back(const RunSummary& run);
  void drop_before(SourceIndex source, Pulse end);
  /// `Pulse::max()` if the source has none.
  Pulse first_of(SourceIndex source) const;
  MSGPACK_DEFINE(came_in, backfills)
};

/// How many of the late part's events the histogram is meant to have, and lacks. A backfill widens
/// its span at once, and the late events of the added pulses follow.
uint64_t late_lacking(const HistogramSpan& span, const LateSource& counted);
uint64_t late_lacking(const HistogramSpan& span, const LatePart& part);

/// What a run's summary and its late part together know of one source's late events.
struct KnownLate {
  KnownLate(const RunSummary& run, const LatePart& part, SourceIndex source);

  uint64_t events = 0;
  /// How many of them the late part is meant to have, and lacks.
  uint64_t awaited = 0;
  /// The most that it has, and that any of its histograms still lacks.
  uint64_t unbinned = 0;
  LateReach reach;
  /// They cover the watermarks under which the events came.
  PulseRanges came_in;
};

}  // namespace halvard
