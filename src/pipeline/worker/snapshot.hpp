#pragma once

#include "compute/fold/counts.hpp"
#include "pipeline/windows/assembler.hpp"

namespace halvard::worker {

inline constexpr uint32_t kSnapshotFormat = 1;

/// One share's run totals at a barrier. It belongs to the share, not to the worker that wrote it.
/// Its blob's version is the barrier's cut. The totals name their binnings by histogram id.
struct Snapshot {
  uint32_t format = kSnapshotFormat;
  RunId run = kNoRun;
  ResumePoint resume;
  Counts totals;
  MSGPACK_DEFINE(format, run, resume, totals)
};

inline std::string snapshot_name(const Instrument& instrument, const ShareSet& share) {
  return fmt::format("{}/{}-of-{}", instrument.stream_of(share.source), share.shares.front(),
                     share.count);
}

}  // namespace halvard::worker
