#pragma once

// A watermark never falls, so a source that closes pulses far beyond timing's is shut out until
// timing gets there. These rules keep sources near timing. Clocks decide only whether a batch is
// saved now, later or not at all.

#include <string>

#include "base/time.hpp"
#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/state/state.hpp"
#include "pipeline/ingest/timeline/timing_view.hpp"

namespace halvard::ingest {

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

/// Whether the batch's watermark leaps over pulses whose time has not come, by timing or by the
/// clock. It may be right, as timing may lag, but what the source sends next can show it wrong.
bool closes_early(const Instrument& instrument, const StreamState& state, const Batch& batch,
                  const TimingView& view, Instant arrived_at, Instant now);
/// How long a source that is sending takes to show what it means.
Duration doubt_span(const Instrument& instrument);
/// Whether a source that sends `later` has gone on from the watermark of `leap`, or left.
bool bears_out(const Batch& later, const Batch& leap);
/// Whether the batch's watermark leaps at all, wherever timing is.
bool leaps(const StreamState& state, const Batch& batch);
/// Whether `later` has events of a pulse that `leap` leapt over.
bool shuts_out(const Batch& later, const Batch& leap, const StreamState& state);
/// The pulses that a short leap closes unseen. None if the batch makes no such leap.
PulseRange short_leap(const StreamState& state, const Batch& batch);
/// How long a source takes to tell of its next pulse, if a leap over `leapt` is further than the
/// `time` since its last step explains. Otherwise 0.
Duration next_pulse_span(const Instrument& instrument, PulseRange leapt, Duration time);
/// Whether a source that sends `later` cannot have meant the watermark of `leap`.
bool belies(const Batch& later, const Batch& leap, const StreamState& state);

/// Holds a batch of any source but the timing system against the timing stream.
Lead judge_lead(const Instrument& instrument, const StreamState& state, const Batch& batch,
                const TimingView& view, ArrivalTime arrival, PaceStart pace, Instant now);

}  // namespace halvard::ingest
