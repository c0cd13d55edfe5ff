#pragma once

#include <deque>
#include <optional>
#include <string>

#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/checks/arrival.hpp"
#include "pipeline/ingest/timeline/timing_view.hpp"

namespace halvard::ingest {

/// A batch that waits is judged again this often, so no wait is shorter.
inline constexpr Duration kHoldPoll = 20ms;

struct Doubt {
  /// Why the batch must wait, or is refused. Empty if it may be saved now.
  std::string cause;
  bool refused = false;
};

/// A watermark never falls, so a wrong one shuts its source out until timing gets there. This holds
/// one connection's batches against the timing stream, the source's own pace and the batches behind
/// them. Clocks decide only whether a batch is saved now, later or not at all.
class WatermarkDoubts {
 public:
  /// For any source but the timing system. Both references outlive it.
  WatermarkDoubts(const Instrument& instrument, SourceIndex source, const TimingView& timing,
                  Instant now)
      : instrument_(instrument),
        has_events_(instrument.sources[source].has_events()),
        timing_(timing),
        reached_at_(now) {}

  /// Judges the first of `arrivals`, whose verdict is no refusal.
  Doubt judge(const StreamState& state, const std::deque<Arrival>& arrivals, Instant now);
  /// `arrival` is about to be saved, and `state` does not have it yet.
  void note_saved(const StreamState& state, const Arrival& arrival);

 private:
  /// When the first batch since timing last moved was judged, and the source's watermark then.
  struct PaceStart {
    Instant at;
    Pulse closed;
  };
  struct Case;

  Doubt judge_lead(const Case& held) const;
  /// What becomes of `lead` if the batch closes pulses whose time has not come.
  Doubt judge_early_close(const Case& held, Doubt lead) const;
  static Doubt await_backlog(const Case& held);
  Doubt await_next_pulse(const Case& held) const;

  const Instrument& instrument_;
  bool has_events_;
  const TimingView& timing_;
  /// When the last batch came that told about a further pulse.
  Instant reached_at_;
  std::optional<PaceStart> pace_;
};

}  // namespace halvard::ingest
