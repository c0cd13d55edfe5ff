#include "pipeline/ingest/state/liveness.hpp"

namespace halvard::ingest {
namespace {

void note_first(std::optional<Pulse>& first, const Batch& batch, PulseRange closing) {
  if (batch.has_events() && batch.pulse >= closing.begin) {
    first = std::min(batch.pulse, first.value_or(batch.pulse));
  }
  for (const Reading& reading : batch.readings)
    first = std::min(reading.pulse, first.value_or(reading.pulse));
}

struct Start {
  /// The pulses from `closing.begin` on that nobody vouches for.
  PulseRange unvouched;
  /// Whether the life's first pulse is still to come.
  bool is_ahead = false;
};

/// For a life that does not resume, as it closes pulses.
Start start_of(std::optional<Pulse> first, std::optional<Pulse> left_open_end, PulseRange closing) {
  // With no events to go by, a watermark after a crash vouches for one pulse that nobody had begun.
  const bool skips =
      left_open_end && (closing.end > closing.begin + 1 || closing.begin < *left_open_end);
  const Pulse start = first.value_or(skips ? closing.end : closing.begin);
  Pulse end = std::min(start, closing.end);
  if (left_open_end && start > closing.begin) end = std::max(end, *left_open_end);
  return {{closing.begin, end}, start > closing.end};
}

PulseRanges without(PulseRange rest, const PulseRanges& losses) {
  PulseRanges left;
  for (const PulseRange& lost : losses) {
    add_range(left, {rest.begin, std::min(rest.end, lost.begin)});
    rest.begin = std::max(rest.begin, lost.end);
  }
  add_range(left, rest);
  return left;
}

}  // namespace

void Liveness::join(PulseRange away) {
  lose(away);
  begin(std::nullopt);
}

void Liveness::restart(Pulse told_end, bool has_cursor, std::optional<bool> resumes) {
  if (!has_cursor || cursor_is_stale_ || resumes == false) {
    begin(told_end);
  } else if (!resumes.has_value()) {
    presumed_ =
        Presumed{.told_end = told_end, .skipped = presumed_ ? presumed_->skipped : PulseRange{}};
  } else if (presumed_ && !presumed_->gave_cursor) {
    // It goes on from before the life that was in doubt.
    presumed_.reset();
  }
}

void Liveness::begin(std::optional<Pulse> left_open_end) {
  if (presumed_) lose(presumed_->skipped);
  starting_ = true;
  first_.reset();
  left_open_end_ = left_open_end;
  cursor_is_stale_ = true;
  presumed_.reset();
}

PulseRanges Liveness::take(const Batch& batch, PulseRange closing) {
  for (const PulseRange& lost : batch.lost) lose(lost);
  if (batch.interrupted) begin(closing.begin);
  follow_cursor(batch, closing);
  if (starting_) find_start(batch, closing);
  if (closing.empty()) return {};
  const PulseRanges resumed = presumed_ ? presume(closing) : PulseRanges();
  return batch.presumed ? without(closing, lost_) : resumed;
}

void Liveness::follow_cursor(const Batch& batch, PulseRange closing) {
  if (batch.cursor) cursor_is_stale_ = batch.cursor->empty();
  const bool gives_cursor = batch.cursor && !cursor_is_stale_;
  // A jump to where it stands says that it goes on from there.
  if (gives_cursor && batch.jump && closing.begin == closing.end && !batch.has_events()) {
    starting_ = false;
    presumed_.reset();
  }
  if (!presumed_) return;
  presumed_->gave_cursor = presumed_->gave_cursor || gives_cursor;
  note_first(presumed_->first, batch, closing);
  const Presumed life = *presumed_;
  // Whoever resumes from cursors gives one before closing a pulse that has events.
  if (!life.gave_cursor && (batch.cursor || life.first.value_or(closing.end) < closing.end)) {
    begin(life.told_end);
    first_ = life.first;
  }
}

PulseRanges Liveness::presume(PulseRange closing) {
  Presumed& life = *presumed_;
  if (!life.has_started) {
    const Start start = start_of(life.first, life.told_end, closing);
    life.skipped.end = std::max(life.skipped.end, start.unvouched.end);
    life.has_started = !start.is_ahead;
  }
  PulseRanges presumed = without({closing.begin, std::min(life.skipped.end, closing.end)}, lost_);
  life.skipped.begin = closing.end;
  if (life.has_started && life.gave_cursor && life.skipped.empty()) presumed_.reset();
  return presumed;
}

void Liveness::find_start(const Batch& batch, PulseRange closing) {
  note_first(first_, batch, closing);
  if (closing.empty()) return;
  const Start start = start_of(first_, left_open_end_, closing);
  lose(start.unvouched);
  starting_ = start.is_ahead;
}

}  // namespace halvard::ingest
