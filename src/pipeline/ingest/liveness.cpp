#include "pipeline/ingest/liveness.hpp"

namespace halvard::ingest {

void Liveness::join(PulseRange away) {
  add_range(lost_, away);
  starting_ = true;
  first_.reset();
  unbroken_at_.reset();
}

void Liveness::restart(Pulse closed, Pulse told_end) {
  // A life that only joined is as good as none.
  if (starting_ && told_end == closed && !unbroken_at_) return;
  starting_ = true;
  first_.reset();
  unbroken_at_ = std::min(told_end, unbroken_at_.value_or(told_end));
}

void Liveness::take(const Batch& batch, PulseRange closing) {
  for (const PulseRange& lost : batch.lost) add_range(lost_, lost);
  if (starting_) find_start(batch, closing);
}

void Liveness::find_start(const Batch& batch, PulseRange closing) {
  if (batch.has_events() && batch.pulse >= closing.begin) {
    first_ = std::min(batch.pulse, first_.value_or(batch.pulse));
  }
  if (closing.empty()) return;
  // With no events to go by, a watermark that leaps after a restart skips what was missed.
  const bool skips = unbroken_at_ && closing.end > closing.begin + 1;
  Pulse start = first_.value_or(skips ? closing.end : closing.begin);
  if (start <= unbroken_at_) start = closing.begin;
  add_range(lost_, {closing.begin, std::min(start, closing.end)});
  if (start > closing.end) return;
  starting_ = false;
  first_.reset();
  unbroken_at_.reset();
}

}  // namespace halvard::ingest
