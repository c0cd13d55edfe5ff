#pragma once

// Small files by which an archive says what became of a run.

#include <string>

#include "base/codec.hpp"
#include "store/file_system.hpp"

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

/// An operator's order to delete a finished run's raw events.
struct Deletion {
  RunId run = kNoRun;
  Pulse begin;
  Pulse end;
  /// The entry of the frame stream with the run's totals.
  Offset totals_at;
  std::string by;
  /// Set by the archiver, when it has carried the order out or has given up.
  bool done = false;
  uint64_t freed_bytes = 0;
  std::string error;
  MSGPACK_DEFINE(run, begin, end, totals_at, by, done, freed_bytes, error)
};

/// The etcd key of an instrument's latest `Deletion`.
inline std::string deletion_key(const std::string& instrument) {
  return "deletions/" + instrument;
}

}  // namespace halvard::archive
