#pragma once

// A watermark never falls, so a source that closes pulses far beyond timing's is shut out until
// timing gets there. These rules keep sources near timing. Clocks decide only whether a batch is
// saved now, later or not at all.

#include <string>

#include "base/time.hpp"
#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/state.hpp"

namespace halvard::ingest {

/// Timing that has not moved for this long stands still.
inline constexpr Duration kTimingSilence = 3s;

/// Where the timing stream stands, as read from the log.
struct TimingView {
  /// Its watermark, if it is in that era, and otherwise 0.
  Pulse closed_in(Era other) const { return other == era ? closed : Pulse{}; }

  Pulse closed;
  Era era = 0;
  bool idle = true;
  Instant moved_at;
};

/// When a batch came, and where the timing stream stood then.
struct ArrivalTime {
  Instant at;
  Pulse timing;
};

/// When a connection's first batch since timing last moved was judged, and the source's watermark.
struct PaceStart {
  Instant at;
  Pulse closed;
};

struct Lead {
  /// Why the batch must wait, or is refused. Empty if it may be saved now.
  std::string cause;
  bool refused = false;
};

/// Holds a batch of any source but the timing system against the timing stream.
Lead judge_lead(const Instrument& instrument, const StreamState& state, const Batch& batch,
                const TimingView& view, ArrivalTime arrival, PaceStart pace, Instant now);

}  // namespace halvard::ingest
