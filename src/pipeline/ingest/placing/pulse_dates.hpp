#pragma once

#include <deque>
#include <map>

#include "base/time.hpp"
#include "formats/source_record.hpp"
#include "pipeline/ingest/placing/reading_time.hpp"

namespace halvard::ingest {

/// Where a moment lies among the pulses.
struct Position {
  enum Side : uint8_t {
    kKnown,
    /// It is before `pulse`, the first that has a date here.
    kEarlier,
    /// It is beyond the windows that have been cut.
    kLater,
  };

  Side side = kKnown;
  Pulse pulse;
  /// Where that pulse's window begins.
  Pulse window;
  /// If false, it is a guess and no bound.
  bool is_sure = false;
  /// If the moment is in no declared pulse, the last ID before the next. IDs may have jumped there.
  Pulse last_skipped;
  /// For `Bound::kEarliest`: the moment by timing's own clock, or 0 if that is not known.
  int64_t time_ns = 0;
  /// For `Bound::kLatest` and a moment beyond the last date: how far a steady beam has come by
  /// then.
  Pulse counted_on;
};

/// The dates of a stretch of one era's pulses, as the timing stream records them.
class PulseDates {
 public:
  PulseDates(double pulse_hz, Era era) : period_ns_(1e9 / pulse_hz), era_(era) {}

  /// Takes the timing stream's next record, and ignores what it has of other eras.
  void follow(const Record& record);
  /// Keeps the last `count` dates before the horizon, and all beyond it.
  void keep_last(size_t count);

  Era era() const { return era_; }
  size_t size() const { return dates_.size(); }
  /// Where its windows end. The stretch that a restart of timing skips does not count.
  Pulse horizon() const { return horizon_; }
  bool has_ended() const { return has_ended_; }
  /// The first pulse that it tells of.
  Pulse origin() const;
  /// The timing program's newest, and those that it had at a pulse, since clocks drift apart.
  ClockMeetings meetings_for(Pulse near) const;

  /// A pulse lasts for one period at most. Skipped IDs are counted through, and while the beam
  /// stands a moment is in the pulse that is to come.
  Position find(const ReadingTime& time, Bound bound) const;
  /// For a moment that is `kEarlier`: a pulse before it, unless IDs have jumped since.
  Pulse count_back(const ReadingTime& time, Bound bound) const;
  /// By how much a watermark is too early to close every window.
  Duration shortfall(const ReadingTime& time) const;
  /// Whether waiting for more pulses can tell where the moment lies.
  bool can_date(const ReadingTime& time) const;
  /// Whether its last pulses were given at the beam's pace, whatever times they state.
  bool keeps_pace() const;
  Position at(Pulse pulse, bool is_sure) const;

 private:
  double period_ns_;
  Era era_;
  std::deque<PulseDate> dates_;
  /// Where each window begins.
  std::deque<Pulse> cuts_;
  Pulse horizon_;
  /// Whether it begins where the era does.
  bool is_whole_ = false;
  std::optional<PulseDate> before_era_;
  bool has_ended_ = false;
  ClockMeetings meetings_;
  /// What they were from each of these pulses on.
  std::map<Pulse, ClockMeetings> earlier_meetings_;
};

}  // namespace halvard::ingest
