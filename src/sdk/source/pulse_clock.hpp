#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "formats/source_messages.hpp"

namespace halvard::source {

/// Tells which pulse was under way at a moment on this process's clock.
///
/// The delay that is measured on a tick's way is taken out first. It may still be late by any
/// amount, as when timing's own program has a backlog. So it is dated from the tick before: by the
/// time that the timing system says has passed, or else by the pulses between them, and never later
/// than it came. Ticks that gain nothing on the clock, however they are bunched, are no backlog, so
/// whatever lateness they all share is an error of those dates, and is taken out.
class PulseClock {
 public:
  /// Returns whether timing has moved, started or stopped. A tick that goes back is ignored.
  bool hear(const Tick& tick, Instant now, int64_t wall_ns);
  /// The next tick comes over a new link.
  void note_missed_ticks() { missed_ticks_ = true; }
  /// Takes a tick's `history`, for the moments between the ticks that it heard.
  void recall(std::vector<PulseTime> history) { history_ = std::move(history); }
  /// Timing is known to have no backlog, so the latest tick's date is as good as it will get.
  void trust() { trusted_ = true; }
  /// The next ticks may be from the middle of a backlog.
  void doubt();
  /// Frees what is needed only for pulses before `pulse`.
  void forget_before(Pulse pulse);

  const Tick& latest() const { return latest_; }
  bool trusted() const { return trusted_; }
  bool idle() const { return !marks_.empty() && marks_.back().idle; }
  /// Whether a tick comes right behind an idle one that was late. Both are then from a backlog, and
  /// only timing's times can tell for how long it was idle.
  bool follows_late_idleness(Instant came_at) const;
  /// When the window under way is due to end. Nothing while timing is idle.
  std::optional<Instant> window_end() const;
  /// When the next tick would come if it were as late as the last.
  Instant next_tick_due() const { return came_at_ + length_of(latest_.next - latest_.closed); }
  /// The time that a tick for `closed` would have had, between the latest and `later`, or 0.
  int64_t time_before(const Tick& later, Pulse closed) const;
  /// Whether `pulse_at(moment)` is final.
  bool covers(Instant moment) const;
  /// It goes no further than the last pulse of the window under way, as timing may have stopped.
  Pulse pulse_at(Instant moment) const;

 private:
  struct Mark {
    Pulse pulse;
    /// When that pulse began.
    Instant at;
    /// As in a `Tick`.
    int64_t time_ns = 0;
    bool idle = false;
  };
  /// The ticks of the span under way, and by how much they came after their dates.
  struct Pace {
    Instant since;
    Duration first_lateness{};
    Duration least_lateness{};
    /// By a silence.
    bool broken = false;
  };
  /// The latest spans that have gained nothing on the first of them, by each one's least lateness.
  struct Run {
    size_t spans = 0;
    Duration first_lateness{};
    Duration least_lateness{};
  };

  Duration period() const { return Duration(latest_.period_ns); }
  Duration length_of(uint64_t pulses) const;
  /// Adds a tick to the history, as its mark will not be kept.
  void remember(const Tick& tick);
  /// The pulse by timing's own times, for a moment before `next` and after `last`, if there is one.
  std::optional<Pulse> recalled(Instant moment, const Mark* last, const Mark& next) const;
  /// Returns by how much it came before the date that `last` gives it.
  Duration date_after(const Mark& last, Mark& mark) const;
  /// The ticks so far were later than their dates said, by `gain`.
  void note_gain(Duration gain);
  /// `times_agree` if timing's time for the tick is its date by this host's clock.
  void keep_pace(Mark& mark, Instant heard_at, Duration expected_gap, bool times_agree);
  /// Returns the error of the dates, or nothing if the ticks may be a backlog.
  std::optional<Duration> end_span(bool times_agree);

  Tick latest_;
  /// When that came, and when it would have without its `delay_ns`.
  Instant came_at_;
  Instant heard_at_;
  bool missed_ticks_ = false;
  std::deque<Mark> marks_;
  std::vector<PulseTime> history_;
  /// The first ticks may be from the middle of a backlog, with nothing to date them by.
  bool trusted_ = false;
  size_t doubted_spans_ = 0;
  Pace pace_;
  Run run_;
  size_t backlog_spans_ = 0;
  size_t silences_ = 0;
};

}  // namespace halvard::source
