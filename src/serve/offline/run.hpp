#pragma once

// Reading a finished run offline:
//   History history(instrument, directories_of(cluster));
//   const Run run = load_run(history, id);
//   read_source(history, run, source, visit);
// Everything here throws `Error` with the cause.

#include <functional>
#include <map>
#include <vector>

#include "formats/frame_commit.hpp"
#include "formats/late_part.hpp"
#include "formats/reduction.hpp"
#include "formats/result.hpp"
#include "pipeline/catalogue/manifest.hpp"
#include "serve/offline/history.hpp"
#include "storage/log/landmark.hpp"
#include "storage/store/store.hpp"

namespace halvard::offline {

/// What is left of a deleted run that went on after a restore. See remainder.hpp.
struct Remainder {
  /// This pulse had not come when the events were deleted.
  Pulse whole_from = Pulse::max();
  /// By source, the pulses that lack events, if any do.
  std::map<SourceIndex, PulseRange> lacking;
};

struct Run {
  /// As the root committed them. `plan.end` is set, and `audit` is still pending. `lost` also has
  /// what was written off after it was counted.
  RunSummary summary;
  Counts totals;
  /// The entry of the frame stream that has them.
  log::Landmark landmark;
  /// From the catalogue, by the functions of late.hpp.
  LatePart late;
  Counts late_totals;
  std::vector<Reduction> reductions;
  RunResults results;

  // From the timing stream.
  /// They tile the run's pulses, in order, but for those that `summary.lost` has for timing.
  std::vector<Window> windows;
  /// By version, those of every window.
  std::map<uint64_t, Settings> settings;

  /// By source, the entries that may tell of the run. Empty for sources whose events are deleted
  /// or written off.
  std::vector<store::OffsetRange> entries;
  /// By source, the run's pulses that it was not live for. They are looked for in full only where
  /// the totals say that there are any, and the source's events are not deleted.
  std::vector<PulseRanges> not_live;
  /// Who had its raw events deleted. If set, only sensors and the `remainder` can be read.
  std::optional<std::string> deleted_by;
  std::optional<Remainder> remainder;
  /// All of the instrument's pulses whose raw events were deleted.
  PulseRanges deleted;
  /// By source, how far its own deletions reach among its late events.
  std::map<SourceIndex, LateReach> late_deleted;
  /// As `archive::LateBound::unfiled`, by source.
  std::map<SourceIndex, uint64_t> unfiled_deleted;
  /// Whether an order is left only in a summary, which does not say that reach.
  bool has_folded_deletion = false;
  /// As `archive::Deletions::late_batches`.
  std::vector<uint64_t> deleted_batches;
  /// The files that its record names.
  std::vector<catalogue::Manifest> files;
  std::vector<catalogue::Manifest> supplements;
  /// By stream, the entries that are written off, and that no copy has brought back.
  std::map<std::string, log::Ranges> written_off;

  /// Only to check a reduction: other versions of `settings` for the pulses whose geometry lagged.
  /// A window without pulses goes by its first ID.
  std::map<Pulse, uint64_t> placed;
  /// Likewise, those that it went by besides its frames' own.
  SensorRivals late_rivals;

  Pulse begin() const { return summary.plan.begin; }
  Pulse end() const { return *summary.plan.end; }
  /// False for another run that has its number, before or after a restore.
  bool is(const RunSummary& other) const;
  /// The parts of `range` that are not written off.
  log::Ranges readable(const std::string& stream, store::OffsetRange range) const;
  /// Null if they are lost.
  const Settings* settings_of(Pulse pulse) const;
  /// `pulse` is in one of `windows`.
  const Window& window_of(Pulse pulse) const;
  bool vetoed(Pulse pulse) const;
  bool undeclared(Pulse pulse) const;
  bool is_live(SourceIndex source, Pulse pulse) const;
  /// Without a band, whether the source's events of this pulse reach the histograms, unless masked
  /// or unknown.
  bool is_binned(SourceIndex source, Pulse pulse) const;
  /// The part of `pulses` that is in the run, and in windows that record gaps.
  PulseRange recorded_part(PulseRange pulses) const;
};

inline constexpr Duration kRunPatience = 30s;

/// Waits up to `patience` for a run that has been stopped to finish and reach the disks. With
/// the summary that the cluster has `listed`, it takes no other run of that number.
Run load_run(History& history, RunId id, Duration patience = kRunPatience,
             const std::optional<RunSummary>& listed = std::nullopt);

/// Throws if some of the run is written off, and names the pulses.
void refuse_if_lost(const Instrument& instrument, const Run& run);

/// Part of a source's stream. Several can be read at once, on different threads.
struct Stretch {
  SourceIndex source = 0;
  Offset begin;
  Offset end;
};

/// The stretches, in order, that hold all that a detector, monitor or sensor source gave to the
/// run. Each has about so many `events`, which by default are a few large reads from a disk.
std::vector<Stretch> stretches_of(const Run& run, SourceIndex source, double events = 2e6);

using Visit = std::function<void(const Record& record, const Bytes& blocks)>;

/// Visits the entries that have events or readings of the run, in the order saved, which need not
/// be that of their pulses. What belongs to other pulses is left out of `record` and `blocks`.
/// The pieces that a record lists are not read. `on_gaps` gets those that tell of gaps, without
/// their blocks. With `kDigest`, a `BodyDigest` stands for the blocks.
void read_stretch(History& history, const Run& run, const Stretch& stretch, const Visit& visit,
                  const Visit& on_gaps = {}, Detail detail = Detail::kWhole);
/// The same for all of a source's stretches, with their pieces as `blocks`, on this thread, while
/// others read ahead.
void read_source(History& history, const Run& run, SourceIndex source, const Visit& visit);

/// The last frame of the run's first window, unless that is lost.
std::optional<Frame> first_frame(History& history, const Run& run);
/// The description, without its tables, at a pulse before a run that has pulses. Nothing if the
/// timing stream can no longer tell.
std::optional<Revision> revision_before(History& history, const Run& run, Pulse pulse);

}  // namespace halvard::offline
