#pragma once

#include <optional>

#include "base/time.hpp"
#include "formats/source_record.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::ingest {

/// Timing that has not moved for this long stands still.
inline constexpr Duration kTimingSilence = 3s;
/// A pulse's time that is this far from when the pulse was due is by a wrong clock.
inline constexpr Duration kClockTolerance = 60s;

/// How many pulses can come in `time`, which may be negative.
uint64_t pulses_in(const Instrument& instrument, Duration time);

/// Where the timing stream stands, as read from the log, and how far the present may be beyond.
class TimingView {
 public:
  /// Takes the stream's next record. Returns whether timing has moved, started or stopped.
  bool follow(const Instrument& instrument, const Record& record, Instant now);

  /// Its watermark, if it is in that era, and otherwise 0.
  Pulse closed_in(Era other) const { return other == era ? closed : Pulse{}; }
  /// Whether timing may have passed `pulse` by `moment`, and be yet to tell of it, as after an
  /// outage.
  bool may_hide(const Instrument& instrument, Pulse pulse, Instant moment, Instant now) const;

  Pulse closed;
  Era era = 0;
  /// When this ingest first read of that era.
  std::optional<Instant> era_seen_at;
  bool idle = true;
  Instant moved_at;

 private:
  void keep_pace(const Instrument& instrument, uint64_t step, Instant now);

  bool read_ = false;
  /// The time since it last ran steadily that its pulses do not account for. Nothing if unknown.
  std::optional<Duration> lag_ = Duration{};
  /// How much it has lately gained on the clock.
  Duration gain_{};
  std::optional<Instant> hurried_at_;
  Instant steady_since_;
};

}  // namespace halvard::ingest
