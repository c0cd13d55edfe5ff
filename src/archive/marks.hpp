#pragma once

// Small files by which an archive says what became of a run.

#include <string>

#include "base/codec.hpp"
#include "store/record.hpp"

namespace halvard::archive {

/// Holds the `Offset` of the frame stream's entry with the run's final totals. It is durable before
/// that entry is archived, so a run without it has not finished in the archive.
inline store::Path finish_mark(const store::Path& archive, const std::string& instrument,
                               RunId run) {
  return archive / "runs" / instrument / fmt::format("{:010}.finished", run);
}

/// Holds the `Deletion`, from before the first event goes.
inline store::Path deletion_mark(const store::Path& archive, const std::string& instrument,
                                 RunId run) {
  return archive / "runs" / instrument / fmt::format("{:010}.deleted", run);
}

/// Blocks until the mark is durable.
inline void save_mark(store::FileSystem& files, const store::Path& mark, const Rope& value) {
  files.make_directory(mark.parent_path());
  store::save_record(files, mark, value);
  files.sync_directory(mark.parent_path());
}

/// An operator's order to delete a finished run's raw events, which the archives hold whole.
struct Deletion {
  RunId run = kNoRun;
  /// The run's first pulse, or an earlier one to take the events between runs too.
  Pulse begin;
  /// One past its last.
  Pulse end;
  std::string by;
  /// The archivers that have yet to do their part, one after another. A failure empties it.
  std::vector<std::string> waiting;
  uint64_t freed_bytes = 0;
  std::string error;
  MSGPACK_DEFINE(run, begin, end, by, waiting, freed_bytes, error)
};

/// The etcd key of an instrument's latest `Deletion`.
inline std::string deletion_key(const std::string& instrument) {
  return "deletions/" + instrument;
}

}  // namespace halvard::archive
