#include "sdk/source/timing_follower.hpp"

#include <algorithm>
#include <utility>

#include "runtime/durations.hpp"

namespace halvard::source {
namespace {

/// A timing system that has a backlog finds an ingest that works well within this.
constexpr Duration kStandstill = 2 * kLongestWait;
/// So many slow answers in a row are the pace of the log, and no outage.
constexpr size_t kUsualSlowAnswers = 3;
/// How soon a watermark that waited for the caller's input is tried again.
constexpr Duration kInputPoll = 5ms;

bool lacks_pulse(const Reading& reading) {
  return reading.pulse == Pulse{};
}

}  // namespace

void TimingFollower::take(Batch batch, Instant taken_at) {
  weight_ += weight_of(batch);
  held_.push_back({std::move(batch), taken_at});
  release();
}

void TimingFollower::hurry() {
  out_of_time_ = !held_.empty() && held_.back().batch.sign_off && cluster_answers();
  hurried_ = has_waiting();
  release();
}

void TimingFollower::stop() {
  timer_.cancel();
  releasing_.cancel();
  rechecking_.cancel();
  while (!held_.empty()) pass_first();
}

void TimingFollower::on_welcome(const Standing& standing) {
  clock_.note_missed_ticks();
  transit_ = {};
  closed_ = std::max(closed_, standing.closed);
  for (const OpenPulse& open : standing.open) stamped_ = std::max(stamped_, open.pulse);
}

void TimingFollower::on_tick(Tick tick) {
  tick.delay_ns += transit_.delay(tick.sent, env_.now()).count();
  if (tick.repeat) return;
  if (tick.closing) {
    closing_ = true;
    // The ingest waits only for a source that answers.
    outlet_.send_watermark(closed_);
    return advance();
  }
  doubt_idleness();
  // An ingest that has just started has not read where timing stands.
  const bool unread = tick.closed == Pulse{} && closed_ > tick.next;
  if (!unread && hear(std::move(tick))) answers_.reset();
  advance();
}

/// A tick that ends in skipped IDs has no time, and they may be a jump that took none. If it is
/// from a backlog, nor does its coming date it. So while readings wait, the next tick does.
/// The same goes for a tick from a backlog with which idle timing returns.
bool TimingFollower::hear(Tick tick) {
  const Instant now = env_.now();
  if (!tick.history.empty()) clock_.recall(std::exchange(tick.history, {}));
  if (auto undated = std::exchange(undated_, std::nullopt)) {
    auto& [skip, came_at] = *undated;
    skip.age_ns += (now - came_at).count();
    if (tick.closed >= skip.closed) skip.time_ns = clock_.time_before(tick, skip.closed);
    std::ignore = clock_.hear(skip, now, env_.wall_ns());
    std::ignore = clock_.hear(tick, now, env_.wall_ns());
    return true;
  }
  const bool skips = clock_.latest().time_ns != 0 && clock_.latest().closed < tick.closed;
  const bool returns = clock_.follows_late_idleness(now - Duration(tick.age_ns));
  if (tick.time_ns == 0 && (skips || returns) && has_waiting() && tick.closed < tick.next) {
    undated_ = {std::move(tick), now};
    return true;
  }
  return clock_.hear(tick, now, env_.wall_ns());
}

void TimingFollower::on_answer(Duration took) {
  const Instant now = env_.now();
  tick_delay_ = std::min(tick_delay_, 2 * took);
  doubt_idleness();
  slow_answers_ = answers_ && !cluster_answers() ? slow_answers_ + 1 : 0;
  if (!answers_ || (slow_answers_ > 0 && slow_answers_ < kUsualSlowAnswers)) answers_ = {now};
  answers_->last_at = now;
  confirmed_at_ = now - took;
  if (std::exchange(asked_at_, std::nullopt)) releasing_ = env_.after({}, [this] { release(); });
  if (closing_ && timing_stands()) rechecking_ = env_.after({}, [this] { advance(); });
}

bool TimingFollower::cluster_answers() const {
  return answers_ && env_.now() - answers_->last_at <= 2 * kNudgeInterval;
}

void TimingFollower::doubt_idleness() {
  const bool outage =
      (asked_at_ && env_.now() - *asked_at_ > kNudgeInterval) || (answers_ && !cluster_answers());
  if (!outage || !clock_.idle() || !clock_.trusted()) return;
  clock_.doubt();
  answers_.reset();
}

bool TimingFollower::confirm_idleness(Instant moment) {
  if (!clock_.idle() || moment <= confirmed_at_) return true;
  if (!asked_at_) asked_at_ = env_.now();
  if (outlet_.unanswered() == 0) outlet_.send_watermark(closed_);
  return false;
}

std::string TimingFollower::trouble() const {
  if (held_.empty() || !timing_stands()) return "";
  return fmt::format("readings are waiting for the timing system, which is silent at pulse {}",
                     clock_.latest().closed);
}

bool TimingFollower::timing_stands() const {
  if (!cluster_answers()) return false;
  // Timing is not silent before its window's tick is due.
  return answers_->last_at - std::max(answers_->first_at, clock_.next_tick_due()) >= kStandstill;
}

Instant TimingFollower::as_heard(Instant moment) const {
  if (tick_delay_ == Duration::max()) return moment;
  return moment + std::min(tick_delay_, Duration(clock_.latest().period_ns / 4));
}

void TimingFollower::release() {
  if (held_.empty()) return;
  const bool stands = out_of_time_ || timing_stands();
  if (stands && undated_) std::ignore = hear(undated_->first);
  hurried_ = hurried_ || closing_ || held_.back().batch.sign_off || weight_ >= most_bytes_;
  // Silence does not date a tick: its ingest may have read it long after it was written.
  if (stands && (hurried_ || clock_.idle())) clock_.trust();
  while (!held_.empty()) {
    Batch& batch = held_.front().batch;
    if (std::ranges::any_of(batch.readings, lacks_pulse)) {
      const Instant moment = as_heard(held_.front().taken_at);
      if (!clock_.covers(moment) && !(stands && hurried_)) return;
      if (undated_ && clock_.idle()) return;
      if (!confirm_idleness(held_.front().taken_at)) return;
      const Pulse own = clock_.pulse_at(moment);
      stamped_ = std::max({own, closed_, stamped_});
      if (own + 1 < stamped_) note_time(batch, held_.front().taken_at);
      Pulse first = std::min(stamped_, clock_.latest().closed);
      for (Reading& reading : batch.readings) {
        if (lacks_pulse(reading)) reading.pulse = stamped_;
        first = std::min(first, reading.pulse);
      }
      // A backlog may span more pulses than a source can have open.
      batch.closed = std::max(batch.closed, first);
      clock_.forget_before(first);
    }
    pass_first();
  }
  hurried_ = hurried_ && has_backlog();
}

/// Their own pulse was closed without them, so only a time can say when they were taken.
void TimingFollower::note_time(Batch& batch, Instant taken_at) const {
  for (Reading& reading : batch.readings) {
    if (lacks_pulse(reading) && reading.time_ns == 0) {
      reading.time_ns = env_.wall_ns() - (env_.now() - taken_at).count();
    }
  }
}

void TimingFollower::pass_first() {
  auto [batch, taken_at] = std::move(held_.front());
  held_.pop_front();
  weight_ -= weight_of(batch);
  outlet_.send(std::move(batch), env_.now() - taken_at);
}

/// Only its tick closes a window. By this process's clock it may have ended though timing stands in
/// it, and the readings of that stop belong there.
void TimingFollower::advance() {
  release();
  const std::optional<Instant> end = clock_.window_end();
  const Duration left = end ? *end - as_heard(env_.now()) : Duration::max();
  const bool ended = left <= Duration{};
  const Pulse wanted = clock_.latest().closed;
  // Those that wait to hear that timing is still idle may be from before it stopped.
  const bool backlog = has_backlog();
  const bool unplaced = backlog || (!held_.empty() && (!clock_.trusted() || clock_.idle()));
  if (backlog && (wanted > closed_ || closing_)) {
    rechecking_ = env_.after(kInputPoll, [this] { recheck(); });
  }
  if (!backlog && held_.empty() && std::exchange(closing_, false)) outlet_.send_placed();
  if (wanted > closed_ && !unplaced && outlet_.unanswered() < kMaxFlightParcels) {
    closed_ = wanted;
    clock_.forget_before(closed_);
    outlet_.send_watermark(closed_);
  }
  if (end && !ended) {
    timer_ = env_.after(left, [this] { advance(); });
  } else {
    nudge_after(end ? outlet_.patience() : kNudgeInterval);
  }
}

void TimingFollower::recheck() {
  if (!has_backlog()) return advance();
  rechecking_ = env_.after(kInputPoll, [this] { recheck(); });
}

/// A source that follows timing has nothing to send until a `Tick` comes, and so would never
/// notice that its ingest has stopped. When one is overdue it sends an empty batch.
void TimingFollower::nudge_after(Duration delay) {
  timer_ = env_.after(delay, [this] {
    advance();
    if (outlet_.unanswered() == 0) outlet_.send_watermark(closed_);
    nudge_after(kNudgeInterval);
  });
}

}  // namespace halvard::source
