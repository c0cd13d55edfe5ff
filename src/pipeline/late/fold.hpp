#pragma once

// Adds late events to their run's late part. It does no I/O.

#include "compute/fold/lasting_tables.hpp"
#include "formats/frame_commit.hpp"
#include "formats/late_part.hpp"

namespace halvard::late {

/// One entry's late events.
struct SavedBatch {
  SourceIndex source = 0;
  Offset entry;
  Pulse pulse;
  /// The source's watermark when they came.
  Pulse came_at;
  /// As in the `Record`.
  bool unplaced = false;
  Bytes blocks;

  // What is then looked up about their pulse.
  std::shared_ptr<const Window> window;
  std::shared_ptr<const Settings> settings;
  bool not_live = false;

  /// As in the `Record`.
  int64_t received_ns = 0;
};

/// Whether the part lacks any of the batch, which is of that run.
bool lacks(const LatePart& part, const RunSummary& run, const SavedBatch& batch);

/// Adds what the part and its `bins` lack of the batches. Each source's are in order, and follow on
/// from those that it has. Throws `Error` if anything is malformed, and they are then unusable.
void add_batches(LastingTables& tables, const RunSummary& run, std::span<const SavedBatch> batches,
                 LatePart& part, Counts& bins);

}  // namespace halvard::late
