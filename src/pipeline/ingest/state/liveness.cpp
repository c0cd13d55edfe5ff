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

}  // namespace

void Liveness::join(PulseRange away) {
  lose(away);
  begin(std::nullopt);
}

void Liveness::restart(Pulse told_end, bool has_cursor) {
  if (has_cursor && !cursor_is_stale_) {
    presumed_ = {told_end};
  } else {
    begin(told_end);
  }
}

void Liveness::begin(std::optional<Pulse> left_open_end) {
  starting_ = true;
  first_.reset();
  left_open_end_ = left_open_end;
  cursor_is_stale_ = true;
  presumed_.reset();
}

PulseRange Liveness::take(const Batch& batch, PulseRange closing) {
  for (const PulseRange& lost : batch.lost) lose(lost);
  if (batch.interrupted) begin(closing.begin);
  const PulseRange skipped = follow_cursor(batch, closing);
  if (starting_) find_start(batch, closing);
  return skipped;
}

PulseRange Liveness::follow_cursor(const Batch& batch, PulseRange closing) {
  if (batch.cursor) cursor_is_stale_ = batch.cursor->empty();
  if (batch.cursor && !cursor_is_stale_) {
    presumed_.reset();
    // A jump to where it stands says that it goes on from there.
    if (batch.jump && closing.begin == closing.end && !batch.has_events()) starting_ = false;
  }
  if (!shows_no_cursor(batch, closing)) {
    if (skips_without_cursor(batch, closing.begin) && lost_.empty()) presumed_->skipped = closing;
    return {};
  }
  const PulseRange skipped = presumed_->skipped;
  stop_presuming();
  return skipped;
}

void Liveness::stop_presuming() {
  if (!presumed_) return;
  const Presumed life = *presumed_;
  begin(life.told_end);
  first_ = life.first;
}

bool Liveness::skips_without_cursor(const Batch& batch, Pulse closed) const {
  return presumed_ && !batch.cursor && closed <= presumed_->told_end &&
         batch.closed > presumed_->told_end + 1;
}

bool Liveness::shows_no_cursor(const Batch& batch, PulseRange closing) {
  if (!presumed_) return false;
  note_first(presumed_->first, batch, closing);
  // Whoever resumes from cursors gives one before closing a pulse that has events.
  return batch.cursor || presumed_->first.value_or(closing.end) < closing.end;
}

void Liveness::find_start(const Batch& batch, PulseRange closing) {
  note_first(first_, batch, closing);
  if (closing.empty()) return;
  // With no events to go by, a watermark after a crash vouches for one pulse that nobody had begun.
  const bool skips =
      left_open_end_ && (closing.end > closing.begin + 1 || closing.begin < *left_open_end_);
  const Pulse start = first_.value_or(skips ? closing.end : closing.begin);
  lose({closing.begin, std::min(start, closing.end)});
  if (left_open_end_ && start > closing.begin) lose({closing.begin, *left_open_end_});
  starting_ = start > closing.end;
}

}  // namespace halvard::ingest
