#pragma once

#include "pipeline/catalogue/manifest.hpp"
#include "runtime/message.hpp"

namespace halvard::exports {

/// What a child process of an exporter is to do.
struct Job {
  RunId run = kNoRun;
  /// The run has a file, which lacks some late events, doubts or results.
  bool amends = false;
  /// A file of the run that has changed. If it has gained late events that a restore has undone,
  /// another is written.
  std::string instead_of;
  bool is_supplement = false;
};

struct Outcome {
  /// Unless it is empty, the rest means nothing.
  std::string error;
  catalogue::Manifest manifest;
  bool is_supplement = false;
  /// Why the file has no events, if it has none.
  std::string without_events;
  /// The note of the recount, if there was one.
  std::string recount;
  /// The file that has changed stays the run's, so nothing was written.
  bool is_left = false;
  /// What a file holds that was found, and not written. It may have more late events than the run.
  catalogue::HeldEvents found;
  /// That file is the one that the record names, and has grown since.
  bool restates = false;
  MSGPACK_DEFINE(error, manifest, is_supplement, without_events, recount, is_left, found, restates)
};

inline constexpr uint64_t kFilePartBytes = uint64_t{1} << 20;

/// From a gateway. The file must have exactly `bytes`.
struct FileRequest {
  static constexpr MessageType kType = 0x0E01;

  std::string path;
  uint64_t bytes = 0;
  uint64_t from = 0;
  MSGPACK_DEFINE(path, bytes, from)
};

struct FilePart {
  static constexpr MessageType kType = 0x0E02;

  std::string error;
  Bytes content;
  MSGPACK_DEFINE(error, content)
};

}  // namespace halvard::exports
