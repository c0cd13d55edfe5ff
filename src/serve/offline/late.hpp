#pragma once

// A run's late events, which a source's stream may hold anywhere after their pulses.

#include "pipeline/catalogue/entry.hpp"
#include "pipeline/frames/late_events.hpp"
#include "serve/offline/run.hpp"

namespace halvard::offline {

/// Gives the run the late events and the late part that its record has gained. The second reads
/// that record from the catalogue's files.
void update_late(const catalogue::Record& record, Run& run);
void update_late(History& history, Run& run);

/// Waits a few seconds for the files to have those, and reads `run.late_totals`. Throws as
/// `read_late`, or if they keep to a history that a restore has undone.
void await_late(History& history, Run& run);

inline LateReach widest(const LateReach& one, const LateReach& other) {
  return {std::max(one.end, other.end), std::max(one.came_before, other.came_before)};
}

inline KnownLate known_late(const Run& run, SourceIndex source) {
  return {run.summary, run.late, source};
}

/// How many late events have yet to reach the late part, or one of its backfilled histograms.
inline uint64_t uncounted_late(const RunSummary& run, const LatePart& part) {
  uint64_t events = 0;
  for (const auto& [source, tally] : run.late) {
    const KnownLate known(run, part, source);
    events += known.awaited + known.unbinned;
  }
  return events;
}

using VisitLate = std::function<void(Offset entry, const Record& record, const Bytes& blocks)>;

/// Visits the source's late events that the run knows of, and returns how many were deleted.
/// Throws `Error` if the stream has any other number of them, or if some cannot be read.
uint64_t read_late(History& history, const Run& run, SourceIndex source, const VisitLate& visit);

/// Whether some of them were in the entries of `run.written_off`.
bool has_lost_late(History& history, const Run& run, SourceIndex source);

}  // namespace halvard::offline
