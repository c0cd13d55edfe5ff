#include "sdk/source/spool_losses.hpp"

#include <algorithm>
#include <utility>

#include "compute/events/blocks.hpp"
#include "pipeline/ingest/checks/admission.hpp"

namespace halvard::source {

void add_dropped(Batch& declaration, const Batch& dropped, SpoolOptions::Kind kind,
                 std::string_view cause) {
  // Timing's declaration is believed however far it goes, so a wild ID must not stay in it.
  const bool replaces = kind == SpoolOptions::kTiming && dropped.closed != Pulse{};
  declaration.closed = replaces ? dropped.closed : std::max(declaration.closed, dropped.closed);
  declaration.jump = declaration.jump || dropped.jump || kind == SpoolOptions::kTiming;
  if (kind != SpoolOptions::kTiming) declaration.omission = cause;
  declaration.interrupted = kind == SpoolOptions::kReadings;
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

bool leaps_from(const Batch& declaration, const Batch& dropped) {
  if (declaration.lost.empty()) return false;
  const Pulse from = ingest::reach_of(declaration);
  const Pulse to = ingest::reach_of(dropped);
  return to != Pulse{} && std::max(from, to) - std::min(from, to) > ingest::kUsualSkew;
}

SpoolLosses::SpoolLosses(const SpoolOptions& options, const Standing& standing, uint64_t spool,
                         Duration now)
    : kind_(options.kind),
      pulse_hz_(options.pulse_hz),
      spool_(spool),
      joined_at_(now),
      era_(standing.era),
      closed_at_joining_(standing.closed),
      closed_(standing.closed),
      reach_(standing.open.empty() ? standing.closed : standing.open.back().pulse + 1) {
  if (!standing.open.empty()) {
    highest_ = standing.open.back().pulse;
    told_end_ = reach_;
  }
  if (standing.cursor.empty()) return;
  const SpoolCursor cursor = read_spool_cursor(standing.cursor).value_or(SpoolCursor{});
  disorder_ = std::min<uint64_t>(cursor.disorder, kMaxOpenPulses);
  overhang_ = std::min<uint64_t>(cursor.overhang, kMaxOpenPulses);
  if (cursor.closed && era_of(*cursor.closed) == era_) {
    own_closed_ = std::min(Pulse{id_of(*cursor.closed)}, closed_);
    stood_at_ = cursor.stood_at.value_or(own_closed_);
  }
  if (cursor.state == SpoolCursor::kSignedOff) return;
  has_begun_ = true;
  last_ = cursor.spool == spool ? cursor.place : SpoolPlace{};
  broken_ = cursor.state == SpoolCursor::kBroken;
}

bool SpoolLosses::shuts_out(const SpoolRecord& record) const {
  const Batch& batch = record.batch;
  return kind_ == SpoolOptions::kEvents && batch.has_events() && !batch.late &&
         (batch.pulse < own_closed_ || is_too_far_back(record));
}

bool SpoolLosses::is_too_far_back(const SpoolRecord& record) const {
  // Two sources may be 10 s apart, and a pulse rate is only nominal.
  constexpr double kSkewSeconds = 10;
  constexpr double kMargin = 1.01;
  const Pulse pulse = record.batch.pulse;
  if (pulse < own_closed_ || pulse + ingest::kUsualSkew >= closed_at_joining_) return false;
  const double age_s = std::max(ns_between(record.taken_ns, joined_at_.count()) / 1e9, 0.0);
  return static_cast<double>(closed_at_joining_ - pulse) >
         (age_s * kMargin + kSkewSeconds) * pulse_hz_;
}

AsideRecord SpoolLosses::label(SpoolRecord record) {
  has_fallen_ =
      has_fallen_ || record.batch.pulse + ingest::kUsualSkew < stood_at_ || is_too_far_back(record);
  const Era last = has_fallen_ && era_ < kLastEra ? era_ + 1 : era_;
  return {std::move(record), AsideRecord::kShutOut, era_, last};
}

bool SpoolLosses::precedes_join(const Batch& batch) const {
  if (batch.has_events()) return batch.pulse < closed_at_joining_;
  return std::ranges::any_of(batch.readings, [&](const Reading& reading) {
    return !batch.lacks_pulse(reading) && own_closed_ <= reading.pulse &&
           reading.pulse < closed_at_joining_;
  });
}

size_t SpoolLosses::threats_to(const Batch& batch) const {
  if (kind_ != SpoolOptions::kEvents || !batch.has_events() || batch.late ||
      batch.pulse < closed_at_joining_)
    return 0;
  return static_cast<size_t>(
      std::distance(watermarks_.upper_bound(batch.pulse), watermarks_.end()));
}

bool SpoolLosses::prepare(SpoolRecord& record, const Moment& taken) {
  Batch& batch = record.batch;
  // A stream may begin with any life's first batch, but with no later one.
  const bool broken = broken_ || !record.follows(last_.value_or(SpoolPlace{record.place.life, 0}));
  const bool mends =
      broken && (batch.closed > closed_ || batch.sign_off || kind_ != SpoolOptions::kEvents);
  const bool begins = !has_begun_ && ingest::reach_of(batch) > closed_;
  // The program does not know where it joined, so a first watermark vouches for nothing.
  const bool skips = begins && kind_ == SpoolOptions::kEvents && !batch.has_events();
  const bool declares_loss = mends || skips || record.dropped > 0;
  if (!unsettled_.empty() && (declares_loss || unsettled_.back().declares_loss)) return false;
  // Such events must reach the ingest, as they are what shows a watermark wrong. But no cursor may
  // pass them until they are saved or set aside, so only batches that share their fate follow.
  const size_t threats = threats_to(batch);
  if (!unsettled_.empty() && unsettled_.back().threats > 0 &&
      (threats != 1 || unsettled_.back().threats != 1)) {
    return false;
  }
  batch.kept_if_refused = threats > 0;

  // The program has no standing, so it cannot know which pulses were closed before it began.
  batch.late = batch.late || precedes_join(batch);
  const Pulse first_open = declares_loss ? closed_ : closed_at_joining_;
  std::erase_if(batch.lost,
                [&](const PulseRange& range) { return !range.empty() && range.end <= first_open; });
  for (PulseRange& range : batch.lost) range.begin = std::max(range.begin, first_open);
  // The spool resumes between the parts of a split call.
  batch.continued = false;
  if (mends) declare_break(batch);
  // A sign-off closes no pulse that has not been told about.
  if (mends && kind_ == SpoolOptions::kEvents && !batch.sign_off && record.taken_ns != 0)
    batch.taken = taken;
  if (skips && !mends && batch.closed > closed_) batch.lost.push_back({closed_, batch.closed});
  has_begun_ = has_begun_ || begins;
  // Within one life, only the spool can have made timing's IDs leap.
  if (mends && kind_ == SpoolOptions::kTiming && last_ && last_->life == record.place.life) {
    batch.jump = true;
  }
  last_ = record.place;
  broken_ = broken && !mends;
  give_cursors(record, broken || declares_loss);
  watermarks_.insert(batch.closed);
  unsettled_.push_back(
      {batch.closed, ingest::reach_of(batch), declares_loss, std::nullopt, threats});
  if (batch.has_events() && !batch.late) unsettled_.back().pulse = batch.pulse;
  return true;
}

void SpoolLosses::give_cursors(SpoolRecord& record, bool is_broken_if_refused) const {
  Batch& batch = record.batch;
  const Pulse before =
      watermarks_.empty() ? own_closed_ : std::max(own_closed_, *watermarks_.rbegin());
  const auto cursor = [&](SpoolCursor::State state, Pulse closed) {
    return write_spool_cursor({spool_, record.place, state, disorder_, overhang_,
                               in_era(era_, std::min(closed, kPulseLimit - 1)),
                               closed > before ? std::max(before, closed_) : stood_at_});
  };
  Pulse after = std::max(before, batch.closed);
  // A sign-off closes every pulse that has been told of.
  if (batch.sign_off && kind_ == SpoolOptions::kEvents) {
    after = std::max({after, told_end_, ingest::reach_of(batch)});
    for (const Unsettled& earlier : unsettled_) {
      if (earlier.pulse) after = std::max(after, *earlier.pulse + 1);
    }
  }
  const SpoolCursor::State state = broken_ ? SpoolCursor::kBroken : SpoolCursor::kWhole;
  batch.cursor = cursor(batch.sign_off ? SpoolCursor::kSignedOff : state, after);
  if (batch.kept_if_refused) return;
  batch.cursor_if_refused =
      cursor(is_broken_if_refused ? SpoolCursor::kBroken : SpoolCursor::kWhole, before);
}

/// Pulses that the timing system leaves out show as a gap by themselves.
void SpoolLosses::declare_break(Batch& batch) const {
  if (kind_ == SpoolOptions::kEvents) {
    const Pulse told = std::max(reach_, ingest::reach_of(batch));
    const Pulse after_break = batch.has_events() && !batch.late ? batch.pulse + 1 : told;
    PulseRanges lost;
    for (const PulseRange& range : batch.lost) add_range(lost, range);
    add_range(lost, {closed_, std::max({told, after_break + disorder_, batch.closed + overhang_})});
    batch.lost = std::move(lost);
  }
  if (kind_ == SpoolOptions::kReadings) batch.interrupted = true;
  if (kind_ != SpoolOptions::kTiming && batch.omission.empty()) {
    batch.omission = "the source was stopped, or its spool was damaged";
  }
}

void SpoolLosses::settle(bool saved) {
  const Unsettled batch = unsettled_.front();
  unsettled_.pop_front();
  watermarks_.erase(watermarks_.find(batch.closed));
  if (saved) {
    own_closed_ = std::max(own_closed_, batch.closed);
    reach_ = std::max(reach_, batch.reach);
    if (batch.pulse) {
      highest_ = std::max(highest_, *batch.pulse);
      told_end_ = highest_ + 1;
      disorder_ = std::max<uint64_t>(disorder_, highest_ - *batch.pulse);
    }
    if (batch.closed <= closed_) return;
    stood_at_ = std::exchange(closed_, batch.closed);
    has_fallen_ = false;
    if (highest_ >= closed_) overhang_ = std::max(overhang_, highest_ + 1 - closed_);
  } else if (batch.declares_loss) {
    broken_ = true;
  }
}

}  // namespace halvard::source
