#pragma once

#include <map>
#include <string>

#include "formats/late_part.hpp"
#include "storage/log/landmark.hpp"

namespace halvard::catalogue {

/// What a file holds of one detector or monitor.
struct ExportedSource {
  /// These two were read back from the file.
  uint64_t events = 0;
  uint64_t late = 0;
  /// It has the late events within `reach`, but for so many that had been deleted.
  uint64_t late_deleted = 0;
  LateReach reach;
  MSGPACK_DEFINE(events, late, late_deleted, reach)
};

/// What an exported file holds of a run.
struct Manifest {
  /// The entry of the frame stream with the run's totals, since run numbers recur after a restore.
  log::Landmark landmark;
  std::string host;
  std::string path;
  uint64_t bytes = 0;
  /// XXH3 of the whole file.
  uint64_t checksum = 0;
  std::map<SourceIndex, ExportedSource> sources;
  /// An exporter wrote it, to the instrument's own path.
  bool automatic = false;
  /// The raw events were counted again for it, and gave exactly the run's totals.
  bool recounted = false;

  ExportedSource of(SourceIndex source) const {
    return sources.contains(source) ? sources.at(source) : ExportedSource();
  }
  MSGPACK_DEFINE(landmark, host, path, bytes, checksum, sources, automatic, recounted)
};

}  // namespace halvard::catalogue
