#include "sdk/source/spool_losses.hpp"

#include <algorithm>

#include "compute/events/blocks.hpp"
#include "pipeline/ingest/admission.hpp"

namespace halvard::source {

void add_dropped(Batch& declaration, const Batch& dropped, SpoolOptions::Kind kind,
                 std::string_view cause) {
  declaration.closed = std::max(declaration.closed, dropped.closed);
  declaration.jump = declaration.jump || dropped.jump || kind == SpoolOptions::kTiming;
  if (kind != SpoolOptions::kTiming) declaration.omission = cause;
  if (kind != SpoolOptions::kEvents) return;
  const uint64_t events =
      events::index_blocks(dropped.blocks.span()).value_or(events::BlockIndex{}).events;
  declaration.left_out =
      std::min<uint64_t>(declaration.left_out + dropped.left_out + events, UINT32_MAX);
  // One stretch, since a source may have only so many open.
  PulseRanges& lost = declaration.lost;
  if (events > 0) add_range(lost, {dropped.pulse, dropped.pulse + 1});
  for (const PulseRange& range : dropped.lost) add_range(lost, range);
  if (lost.size() > 1) lost = {{lost.front().begin, lost.back().end}};
}

SpoolLosses::SpoolLosses(SpoolOptions::Kind kind, const Standing& standing, uint64_t spool)
    : kind_(kind),
      spool_(spool),
      closed_at_joining_(standing.closed),
      closed_(standing.closed),
      reach_(standing.open.empty() ? standing.closed : standing.open.back().pulse + 1) {
  if (!standing.open.empty()) highest_ = standing.open.back().pulse;
  if (standing.cursor.empty()) return;
  const SpoolCursor cursor = read_spool_cursor(standing.cursor).value_or(SpoolCursor{});
  if (cursor.state == SpoolCursor::kSignedOff) return;
  last_ = cursor.spool == spool ? cursor.place : SpoolPlace{};
  broken_ = cursor.state == SpoolCursor::kBroken;
  disorder_ = std::min<uint64_t>(cursor.disorder, kMaxOpenPulses);
}

bool SpoolLosses::prepare(SpoolRecord& record) {
  Batch& batch = record.batch;
  // A stream may begin with any life's first batch, but with no later one.
  const bool broken = broken_ || !record.follows(last_.value_or(SpoolPlace{record.place.life, 0}));
  const bool mends =
      broken && (batch.closed > closed_ || batch.sign_off || kind_ != SpoolOptions::kEvents);
  const bool declares_loss = mends || record.dropped > 0;
  if (!unsettled_.empty() && (declares_loss || unsettled_.back().declares_loss)) return false;

  if (record.before_joining && batch.has_events() && batch.pulse < closed_at_joining_) {
    batch.late = true;
  }
  if (declares_loss || record.before_joining) {
    PulseRanges lost;
    for (const PulseRange& range : batch.lost) add_range(lost, range);
    take_before(lost, declares_loss ? closed_ : closed_at_joining_);
    batch.lost = std::move(lost);
  }
  if (mends) declare_break(batch);
  last_ = record.place;
  broken_ = broken && !mends;
  SpoolCursor::State state = broken_ ? SpoolCursor::kBroken : SpoolCursor::kWhole;
  if (batch.sign_off) state = SpoolCursor::kSignedOff;
  batch.cursor = write_spool_cursor({spool_, record.place, state, disorder_});
  unsettled_.push_back({batch.closed, ingest::reach_of(batch), declares_loss});
  if (batch.has_events() && !batch.late) unsettled_.back().pulse = batch.pulse;
  return true;
}

/// Pulses that the timing system leaves out show as a gap by themselves.
void SpoolLosses::declare_break(Batch& batch) const {
  if (kind_ == SpoolOptions::kEvents) {
    const Pulse told = std::max(reach_, ingest::reach_of(batch));
    const Pulse after_break = batch.has_events() && !batch.late ? batch.pulse + 1 : told;
    add_range(batch.lost, {closed_, std::max(told, after_break + disorder_)});
  }
  if (kind_ != SpoolOptions::kTiming && batch.omission.empty()) {
    batch.omission = "the source was stopped, or its spool was damaged";
  }
}

void SpoolLosses::settle(bool saved) {
  const Unsettled batch = unsettled_.front();
  unsettled_.pop_front();
  if (saved) {
    closed_ = std::max(closed_, batch.closed);
    reach_ = std::max(reach_, batch.reach);
    if (!batch.pulse) return;
    highest_ = std::max(highest_, *batch.pulse);
    disorder_ = std::max<uint64_t>(disorder_, highest_ - *batch.pulse);
  } else if (batch.declares_loss) {
    broken_ = true;
  }
}

}  // namespace halvard::source
