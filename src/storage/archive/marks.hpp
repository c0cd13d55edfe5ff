#pragma once

// Small files by which an archive says what became of a run.

#include <string>

#include "base/codec.hpp"
#include "storage/store/record.hpp"

namespace halvard::archive {

inline store::Path marks_directory(const store::Path& archive, const std::string& instrument) {
  return archive / "runs" / instrument;
}

/// Holds the `Offset` of the frame stream's entry with the run's final totals. It is durable before
/// that entry is archived, so a run without it has not finished in the archive.
inline store::Path finish_mark(const store::Path& archive, const std::string& instrument,
                               RunId run) {
  return marks_directory(archive, instrument) / fmt::format("{:010}.finished", run);
}

/// Blocks until the mark is durable.
inline void save_mark(store::FileSystem& files, const store::Path& mark, const Rope& value) {
  files.make_directory(mark.parent_path());
  store::save_record(files, mark, value);
  files.sync_directory(mark.parent_path());
}

}  // namespace halvard::archive
