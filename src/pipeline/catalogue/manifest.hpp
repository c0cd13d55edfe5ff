#pragma once

#include <algorithm>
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

using HeldEvents = std::map<SourceIndex, ExportedSource>;

/// For two files of one run, in one history.
inline bool holds_all(const HeldEvents& file, const HeldEvents& other) {
  return std::ranges::all_of(other, [&file](const auto& source) {
    const ExportedSource& less = source.second;
    const auto more = file.find(source.first);
    return more != file.end() && more->second.events >= less.events &&
           (less.late == 0 ||
            (more->second.late_deleted == less.late_deleted && more->second.late >= less.late));
  });
}

/// What an exported file holds of a run.
struct Manifest {
  /// The entry of the frame stream with the run's totals, since run numbers recur after a restore.
  log::Landmark landmark;
  std::string host;
  std::string path;
  uint64_t bytes = 0;
  /// XXH3 of the whole file.
  uint64_t checksum = 0;
  HeldEvents sources;
  /// An exporter wrote it, to the instrument's own path.
  bool automatic = false;
  /// The raw events were counted again for it, and gave exactly the run's totals.
  bool recounted = false;
  /// The run's `amount_of_late_doubt` when it was written.
  uint64_t doubts = 0;
  /// Likewise, the `changes` of its published results.
  uint64_t results = 0;

  ExportedSource of(SourceIndex source) const {
    return sources.contains(source) ? sources.at(source) : ExportedSource();
  }
  MSGPACK_DEFINE(landmark, host, path, bytes, checksum, sources, automatic, recounted, doubts,
                 results)
};

}  // namespace halvard::catalogue
