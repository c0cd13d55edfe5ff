#pragma once

// Which pulses a source was live for. It is live for a pulse that it closed itself,
// unless it declared the pulse lost, or no life vouches for it: the pulse lies before the first
// that its life told about, or a life that died left it open and the next did not take it up.
//
// A life that resumes from a cursor vouches for all that came after that cursor.

#include "formats/batch.hpp"

namespace halvard::ingest {

/// Part of a stream's state. It has no effect until a pulse is closed.
class Liveness {
 public:
  /// Windows wait for the source from `away.end` on.
  void join(PulseRange away);
  /// A new life replaces one that did not sign off. The earlier lives told about nothing from
  /// `told_end` on.
  void restart(Pulse told_end, bool has_cursor);
  /// `batch` is saved, and closes the pulses `closing`. Returns the pulses that were closed as live
  /// only because the life was taken to resume, if the batch shows that it does not.
  PulseRange take(const Batch& batch, PulseRange closing);
  void lose(PulseRange pulses) { add_range(lost_, pulses); }
  /// Returns the pulses before `closed` that it was not live for, each once.
  PulseRanges take_closed(Pulse closed) { return take_before(lost_, closed); }
  /// Whether a life that may resume from a cursor has given none, and leaps from where the last
  /// one stopped. Its next batches may show that nothing vouches for the pulses between.
  bool skips_without_cursor(const Batch& batch, Pulse closed) const;
  /// Notes the events of such a life's batch, which has no cursor or an empty one. Returns whether
  /// the life has thereby shown that it does not resume.
  bool shows_no_cursor(const Batch& batch, PulseRange closing);
  /// The life does not resume from a cursor.
  void stop_presuming();
  /// Whether it is not yet known from which pulse the life is live.
  bool is_starting() const { return starting_; }
  std::optional<Pulse> first_told() const { return first_; }
  /// It is live for every open pulse that is not lost already.
  void start_at_once() { starting_ = false; }
  /// One past the last open pulse that is lost, or 0.
  Pulse lost_end() const { return lost_.empty() ? Pulse{} : lost_.back().end; }
  /// How many stretches of open pulses are lost.
  size_t open_losses() const { return lost_.size(); }

 private:
  /// A life that had a cursor to resume from, and has not shown yet whether it uses cursors.
  struct Presumed {
    Pulse told_end;
    /// The lowest pulse of which it has sent events.
    std::optional<Pulse> first;
    /// What its first watermark leapt over, with no loss declared.
    PulseRange skipped;
    MSGPACK_DEFINE(told_end, first, skipped)
  };

  void begin(std::optional<Pulse> left_open_end);
  PulseRange follow_cursor(const Batch& batch, PulseRange closing);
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
