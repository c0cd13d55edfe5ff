#pragma once

// Whether a run's raw events are in a file, and so how far a deletion may go.

#include <functional>

#include "model/instrument/instrument.hpp"
#include "pipeline/catalogue/entry.hpp"
#include "pipeline/frames/late_events.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::deletion {

struct ExportCover {
  /// Whether a file has all the events of the run's totals.
  bool on_time = false;
  /// How many of its late events no file is known to hold.
  uint64_t late_lacking = 0;
  /// By source, the late events that files hold, or all that are known if some are lacking.
  std::map<SourceIndex, LateReach> reach;
  /// By source, all that are known, if some are lacking.
  std::map<SourceIndex, KnownLate> unfiled;
  /// By source, how many late events a backfilled histogram still lacks, if any.
  std::map<SourceIndex, uint64_t> unbinned;
  /// The files on which all this rests.
  std::vector<catalogue::Manifest> files;

  /// Only then may the run be deleted without a person's word.
  bool whole() const { return on_time && late_lacking == 0; }
};

/// `run` may tally more late events than the record's own summary.
ExportCover cover_of(const Instrument& instrument, const RunSummary& run,
                     const catalogue::Record& record);

/// The same, of only the files that `is_intact`. It is asked once about each that would matter.
ExportCover checked_cover_of(const Instrument& instrument, const RunSummary& run,
                             catalogue::Record record,
                             const std::function<bool(const catalogue::Manifest&)>& is_intact);

/// It spares the late events that came after the cover was judged, those that have yet to be
/// counted, and all of a source whose late events a backfill still needs.
archive::LateBound late_bound(const Instrument& instrument, const RunPlan& plan,
                              const ExportCover& cover, const LateBacklog& uncounted);

}  // namespace halvard::deletion
