#pragma once

// What an operator's rule lets go next. Nothing here asks, waits or does I/O.

#include <map>
#include <variant>

#include "model/instrument/retention_rule.hpp"
#include "pipeline/catalogue/entry.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "pipeline/retention/ages.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::retention {

enum class Standing : uint8_t {
  /// It has no raw events, or none any more.
  kEmpty,
  /// It has yet to be in a verified file, or something else still reads its events.
  kNeeded,
  /// Its audit or its recount was not equal, or it has lost entries. Only a person may delete it.
  kDoubtful,
  kFiled,
};

/// The record has a summary.
Standing standing_of(const Instrument& instrument, const catalogue::Record& record);

struct KnownRun {
  PulseRange pulses;
  Standing standing = Standing::kNeeded;
};
using KnownRuns = std::map<RunId, KnownRun>;

/// Summed over the archivers.
struct Usage {
  /// All copies of the instrument's events.
  uint64_t own_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
  /// The size of the archives that do not answer, if it is known. All of it may be free.
  std::optional<uint64_t> silent_bytes = 0;
};

/// Whether the rule wants more room than there is, in the archives or within the quota.
bool lacks_room(const RetentionRule& rule, const Usage& usage);

/// The pulse up to which events pass a quota that is used up: the end of the last incomplete window
/// that has any. Those can expire only once the sources that are behind have sent theirs.
Pulse catch_up_end(const RetentionRule& rule, const FrameState& state);

/// Pulses of which every run is known, and the orders for the events between those.
struct Clearing {
  PulseRange pulses;
  std::vector<archive::Deletion> orders;
  /// Whether it reaches as far as the rule allows just now.
  bool is_last = false;
};

struct Situation {
  const RetentionRule& rule;
  const Ages& ages;
  /// As far as the catalogue has been read.
  const KnownRuns& runs;
  const FrameState& state;
  /// No later run has a pulse that `state` has published, unless that still has the run.
  RunId newest = kNoRun;
  bool lacks_room = false;
  /// Whether events outside runs are due another turn. Each costs the archivers an order for good.
  bool clears = true;
  /// Those whose files have lately failed their check.
  std::set<RunId> passed_over;
  /// The first frame that the newest checkpoint lacks, or 0 if frames are not due another turn.
  Offset checkpoint;
  /// False while `newest` is the catalogue's word alone, which may have lost its last runs.
  bool knows_newest = true;
};

/// Events outside runs, the bins of these frames, or a run's events if its files prove whole.
using Step = std::variant<std::monostate, Clearing, archive::OffsetRange, RunId>;
Step next_step(const Situation& now);

}  // namespace halvard::retention
