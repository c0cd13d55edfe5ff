#pragma once

// What a restore has undone stays in an archive's files until its archiver has found that out, one
// stream at a time. A reader of those files must not count on it.

#include "serve/offline/run.hpp"
#include "storage/archive/deletions.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::offline {

/// Has a reader's `files` ignore their entries from the first that may be of another history than
/// the log's. `in_log` gives one entry before `committed`, or none. Returns false if they differ in
/// the log's first too, so that it cannot tell where they part.
[[nodiscard]] bool ignore_undone(archive::StreamFiles& files, Offset committed,
                                 const std::function<std::vector<log::Entry>(Offset)>& in_log);

/// The deletions that the archives know, without those that the timing stream's end or an undone
/// deletion of `run` shows to be of another history. It has only `late_batches`, and `all` in no
/// order.
archive::Deletions deletions_for(const History& history, RunId run, PulseRange pulses);
/// How many orders they know for runs with that number, of any history.
size_t count_deletions(const History& history, RunId id);

/// What the files have in the entries that a run's record names for its late part and reductions.
/// The later of two outweighs the other.
enum class Agreement : uint8_t { kSame, kUnproven, kUndone };
Agreement agreement_with(const History& history, const Run& run);

}  // namespace halvard::offline
