#pragma once

// Which pulses a source was live for. It is live for a pulse that it closed itself,
// unless it declared the pulse lost, or no life vouches for it: the pulse lies before the first
// that its life told about, or a life that died left it open and the next did not take it up.
//
// A life that resumes from a cursor vouches for all that came after that cursor. One that may
// resume, and does not say, is presumed to: what only that makes it live for is listed.

#include "formats/batch.hpp"

namespace halvard::ingest {

/// Part of a stream's state. It has no effect until a pulse is closed.
class Liveness {
 public:
  /// Windows wait for the source from `away.end` on.
  void join(PulseRange away);
  /// A new life replaces one that did not sign off. The earlier lives told about nothing from
  /// `told_end` on. `resumes` is what the new one says of itself.
  void restart(Pulse told_end, bool has_cursor, std::optional<bool> resumes);
  /// `batch` is saved, and closes the pulses `closing`. Returns those that are only presumed live.
  PulseRanges take(const Batch& batch, PulseRange closing);
  void lose(PulseRange pulses) { add_range(lost_, pulses); }
  /// Returns the pulses before `closed` that it was not live for, each once.
  PulseRanges take_closed(Pulse closed) { return take_before(lost_, closed); }
  /// Whether it is not yet known from which pulse the life is live.
  bool is_starting() const { return starting_; }
  /// Whether the saved cursor is not the last life's.
  bool is_cursor_stale() const {
    return cursor_is_stale_ || (presumed_ && !presumed_->gave_cursor);
  }
  std::optional<Pulse> first_told() const { return first_; }
  /// It is live for every open pulse that is not lost already.
  void start_at_once() { starting_ = false; }
  /// One past the last open pulse that is lost, or 0.
  Pulse lost_end() const { return lost_.empty() ? Pulse{} : lost_.back().end; }
  /// How many stretches of open pulses are lost.
  size_t open_losses() const { return lost_.size(); }

 private:
  /// A life that had a cursor to resume from, and has not said whether it does.
  struct Presumed {
    Pulse told_end;
    /// The lowest pulse of which it has sent events.
    std::optional<Pulse> first;
    /// It keeps a place in the format.
    PulseRange unused;
    /// The open pulses that it would not be live for, had it said that it does not.
    PulseRange skipped;
    /// It has closed the first pulse that it told about, so it skips no more.
    bool has_started = false;
    bool gave_cursor = false;
    MSGPACK_DEFINE(told_end, first, unused, skipped, has_started, gave_cursor)
  };

  void begin(std::optional<Pulse> left_open_end);
  void follow_cursor(const Batch& batch, PulseRange closing);
  PulseRanges presume(PulseRange closing);
  void find_start(const Batch& batch, PulseRange closing);

  PulseRanges lost_;
  /// It has not yet closed the first pulse that this life told about.
  bool starting_ = false;
  /// While starting, the lowest pulse of which this life has sent events.
  std::optional<Pulse> first_;
  /// While starting after a crash, the end of the pulses that were left open.
  std::optional<Pulse> left_open_end_;
  /// The saved cursor is from before the last join, or from before a life that gave none.
  bool cursor_is_stale_ = false;
  std::optional<Presumed> presumed_;

 public:
  MSGPACK_DEFINE(lost_, starting_, first_, left_open_end_, cursor_is_stale_, presumed_)
};

}  // namespace halvard::ingest
