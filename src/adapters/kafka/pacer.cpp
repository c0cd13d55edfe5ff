#include "adapters/kafka/pacer.hpp"

#include <algorithm>

#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

namespace {

/// A leap is believed once so many messages in a row bear it out, or so many bytes of them.
constexpr size_t kLeapMessages = 256;
constexpr size_t kLeapBytes = size_t{8} << 20;
/// A glitch of the pulses' clock passes sooner.
constexpr int64_t kLastingLeadNs = Duration(2s).count();
constexpr int64_t kLagSpanNs = Duration(10s).count();

}  // namespace

/// A producer doubles its wait at each attempt, and adds up to half by chance.
Duration grace_after(Duration absence) {
  return absence <= kLongAbsence ? Duration{} : std::min(absence + (absence / 2), kProducerBackoff);
}

Pacer::Pacer(const Config& config, const std::vector<Place>& places, Instant now,
             Instant quiet_from, int64_t closed_ns, int64_t pulse_lag_ns,
             std::optional<int64_t> clock_lead_ns)
    : config_(config),
      graces_{{quiet_from}},
      former_lead_ns_(clock_lead_ns),
      pulse_lag_ns_(pulse_lag_ns) {
  if (closed_ns != 0) least_lags_ns_.fill(pulse_lag_ns);
  for (const Place& place : places) {
    const int64_t last_ns = std::min(place.pulse_ns, place.written_ns);
    lanes_.push_back({.use = config.topics.at(place.partition.topic),
                      .next = place.next,
                      .end = place.next,
                      .last_ns = last_ns,
                      .sure_ns = std::min(last_ns, closed_ns),
                      .told_at = now,
                      .heard_at = quiet_from});
    if (place.pulse_ns != 0 && is_date(place.written_ns))
      lanes_.back().leads_ns.fill(place.pulse_ns - place.written_ns);
    note_present(place.written_ns, now);
  }
}

/// Only what came after the absence began is held up, so a bridge that is slow all the time goes
/// on.
void Pacer::note_absence(Duration absence, Instant now, Instant quiet_from) {
  const Instant until = std::max(quiet_from, this->quiet_from());
  std::erase_if(graces_, [&](const Grace& grace) { return grace.until <= now; });
  graces_.push_back({until, newest_ns()});
  const Duration unseen = absence - std::min(absence, kLongAbsence);
  for (Lane& lane : lanes_) {
    lane.heard_at = std::max(lane.heard_at, std::min(lane.heard_at + unseen, now));
    if (lane.stalled_at) *lane.stalled_at += unseen;
  }
}

void Pacer::set_ends(const std::vector<int64_t>& ends) {
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    if (knows_ends_ && ends[partition] > lanes_[partition].end) former_lead_ns_.reset();
    lanes_[partition].end = ends[partition];
  }
  knows_ends_ = true;
}

void Pacer::set_stalled(const std::vector<bool>& stalled, Instant now) {
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    Lane& lane = lanes_[partition];
    if (stalled[partition]) {
      lane.stalled_at = lane.stalled_at.value_or(now);
    } else if (std::exchange(lane.stalled_at, std::nullopt)) {
      lane.heard_at = std::max(lane.heard_at, now);
    }
  }
}

void Pacer::advance(size_t partition, int64_t next) {
  lanes_[partition].next = std::max(lanes_[partition].next, next);
}

void Pacer::note(size_t partition, std::optional<int64_t> time_ns, int64_t written_ns, Instant now,
                 int64_t now_ns, size_t bytes) {
  note_present(written_ns, now);
  if (!time_ns) return;
  // A time that neither clock has reached must not close the pulses before it.
  const int64_t clock_ns = std::max(now_ns, written_ns);
  const int64_t told_ns =
      *time_ns - kMaxClockLeadNs > clock_ns ? written_ns : std::min(*time_ns, clock_ns);
  Lane& lane = lanes_[partition];
  const int64_t sent_ns = std::min(written_ns, now_ns);
  lane.leads_ns = {lane.leads_ns[1], *time_ns - (is_date(sent_ns) ? sent_ns : now_ns)};
  const bool is_ahead = is_date(sent_ns) && lane.leads_ns[1] > config_.disorder.count();
  lane.ahead_from_ns = is_ahead ? std::min(lane.ahead_from_ns, sent_ns) : kNeverNs;
  lane.stays_ahead = is_ahead && sent_ns - lane.ahead_from_ns >= kLastingLeadNs;
  const int64_t pair_ns = std::min({lane.last_ns, told_ns, written_ns});
  const int64_t near_ns = lane.sure_ns == 0 ? now_ns : lane.sure_ns + config_.disorder.count();
  if (pair_ns > lane.sure_ns && pair_ns <= near_ns) {
    lane.sure_ns = pair_ns;
    lane.leap = {};
  }
  note_leap(lane, told_ns, bytes);
  // Nor must a producer whose own clock is fast. If it is the bridge's that is slow, the messages
  // before have shown that, or other partitions'. One that is not believed keeps nothing waiting.
  const int64_t expected_ns =
      std::max({lane.last_ns + (now - lane.told_at).count(), lane.sure_ns, now_ns});
  if ((lane.last_ns != 0 || !lane.use.has_pulses()) && told_ns - kMaxClockLeadNs > expected_ns &&
      told_ns - kMaxClockLeadNs > newest_ns()) {
    return;
  }
  lane.heard_at = std::max(lane.heard_at, now);
  lane.reached_ns = std::max(lane.reached_ns, std::min(lane.last_ns, told_ns));
  lane.last_ns = told_ns;
  lane.told_at = now;
  note_present(told_ns, now);
  if (lane.use.has_pulses() && sent_ns >= lag_written_ns_)
    note_lag(std::max<int64_t>(sent_ns - std::max(told_ns, newest_ns()), 0), sent_ns);
}

void Pacer::note_lag(int64_t lag_ns, int64_t sent_ns) {
  lag_written_ns_ = sent_ns;
  pulse_lag_ns_ = lag_ns;
  if (sent_ns - span_from_ns_ > kLagSpanNs) {
    span_from_ns_ = sent_ns;
    least_lags_ns_ = {least_lags_ns_[1], lag_ns};
  }
  least_lags_ns_[1] = std::min(least_lags_ns_[1], lag_ns);
}

/// Older times neither bear it out nor contradict it, since sensors repeat those for ever.
void Pacer::note_leap(Lane& lane, int64_t time_ns, size_t bytes) const {
  if (time_ns <= lane.sure_ns) return;
  Leap& leap = lane.leap;
  if (time_ns < leap.least_ns) leap.least_ns = leap.reached_ns = time_ns;
  const int64_t pair_ns = std::min(std::exchange(leap.last_ns, time_ns), time_ns);
  if (pair_ns <= leap.reached_ns + config_.disorder.count()) {
    leap.reached_ns = std::max(leap.reached_ns, pair_ns);
  }
  ++leap.messages;
  leap.bytes += bytes;
  if (leap.messages >= kLeapMessages || (leap.messages > 2 && leap.bytes >= kLeapBytes)) {
    lane.sure_ns = std::exchange(leap, {}).reached_ns;
  }
}

void Pacer::note_present(int64_t time_ns, Instant now) {
  if (!is_date(time_ns)) return;
  const Duration present = Duration(time_ns) - now.time_since_epoch();
  present_ = std::max(present_.value_or(present), present);
}

std::optional<size_t> Pacer::next_to_read() const {
  std::optional<size_t> found;
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    const Lane& lane = lanes_[partition];
    if (lane.next < lane.end && (!found || lane.read_ns() < lanes_[*found].read_ns())) {
      found = partition;
    }
  }
  return found;
}

bool Pacer::unread(const Lane& lane, Instant now) const {
  return lane.next < lane.end || (lane.stalled_at && now < *lane.stalled_at + config_.idle);
}

int64_t Pacer::closable(const Lane& lane, Instant now, Duration patience) const {
  const bool awaited = lane.use.has_pulses() && now < lane.heard_at + patience;
  int64_t reached_ns = awaited || unread(lane, now) ? lane.read_ns() : kNeverNs;
  for (const Grace& grace : graces_) {
    if (now >= grace.until) continue;
    reached_ns = std::min(reached_ns, std::max(lane.read_ns(), grace.from_ns));
  }
  // A pulse exactly `disorder` behind may still come.
  return reached_ns == kNeverNs ? kNeverNs : reached_ns - config_.disorder.count() - 1;
}

int64_t Pacer::newest_ns() const {
  int64_t newest_ns = 0;
  for (const Lane& lane : lanes_) {
    if (lane.use.has_pulses()) newest_ns = std::max(newest_ns, lane.read_ns());
  }
  return newest_ns;
}

/// Producers that stop together have nothing to say. One that stops alone may be held up.
std::vector<Duration> Pacer::patiences(Instant now) const {
  const bool all_silent = std::ranges::all_of(lanes_, [&](const Lane& lane) {
    return closable(lane, now, config_.shared_idle) == kNeverNs;
  });
  const int64_t together_ns = newest_ns() - config_.disorder.count();
  std::vector<Duration> found;
  found.reserve(lanes_.size());
  for (const Lane& lane : lanes_) {
    const bool shared = lane.last_ns == 0 || (all_silent && lane.last_ns >= together_ns);
    found.push_back(shared ? config_.shared_idle : config_.idle);
  }
  return found;
}

/// Events can be added to a numbered pulse, so a silent partition of events does not keep the
/// others' pulses from being shown. Charge and vetoes cannot.
std::vector<int64_t> Pacer::numberable(Instant now) const {
  const std::vector<Duration> patience = patiences(now);
  const int64_t shown_ns = newest_ns();
  std::vector<int64_t> limits;
  for (const Lane& lane : lanes_) {
    const int64_t limit_ns = closable(lane, now, patience[limits.size()]);
    const bool passed = !lane.use.timing && closable(lane, now, config_.partial_after) == kNeverNs;
    limits.push_back(passed ? std::max(limit_ns, shown_ns) : limit_ns);
  }
  return limits;
}

bool Pacer::holds_back(size_t partition, Instant now) const {
  const std::vector<int64_t> limits = numberable(now);
  return limits[partition] == std::ranges::min(limits);
}

bool Pacer::has_read_pulses(Instant now) const {
  return std::ranges::none_of(
      lanes_, [&](const Lane& lane) { return lane.use.has_pulses() && unread(lane, now); });
}

int64_t Pacer::pulse_clock_ns(Instant now, int64_t now_ns) const {
  if (pulse_lag_ns_ > kMaxEmptyNs) return 0;
  // The last message's lag may be a producer's backlog.
  const int64_t lag_ns = std::min(pulse_lag_ns_, std::ranges::min(least_lags_ns_));
  return now_ns - clock_lead_ns(now, now_ns) - lag_ns;
}

int64_t Pacer::clock_lead_ns(Instant now, int64_t now_ns) const {
  return std::min(now_ns - agreed_ns(now, now_ns), former_lead_ns_.value_or(kNeverNs));
}

int64_t Pacer::pulse_lead_ns() const {
  int64_t lead_ns = kNeverNs;
  for (const Lane& lane : lanes_) {
    if (!lane.use.has_pulses() || lane.last_ns == 0) continue;
    lead_ns = std::min(lead_ns, lane.stays_ahead ? std::ranges::min(lane.leads_ns) : 0);
  }
  return lead_ns == kNeverNs ? 0 : lead_ns;
}

int64_t Pacer::credible_ns(int64_t now_ns) const {
  const int64_t lead_ns = pulse_lead_ns();
  const int64_t disorder_ns = config_.disorder.count();
  return std::max(lead_ns > 0 ? now_ns + lead_ns + disorder_ns : now_ns, newest_ns() + disorder_ns);
}

int64_t Pacer::agreed_ns(Instant now, int64_t now_ns) const {
  return std::min<int64_t>(now_ns, present_ ? (now.time_since_epoch() + *present_).count() : 0);
}

Step Pacer::step(Instant now, int64_t now_ns, int64_t promised_ns) const {
  // With nothing to wait for, time is what both the bridge's clock and the messages agree on.
  // The pulses' own clock may be behind that. Runs do not wait for one that is far behind.
  // The last bridge's word counts only as far as an order needs it, since this clock may be fast.
  const auto present_less = [&](int64_t lag_ns) {
    const int64_t behind_ns = lag_ns + config_.disorder.count() + 1;
    const int64_t inherited_ns = now_ns - clock_lead_ns(now, now_ns) - behind_ns;
    return std::max(
        {agreed_ns(now, now_ns) - behind_ns, std::min(inherited_ns, promised_ns), newest_ns()});
  };
  const int64_t present_ns = present_less(pulse_lag_ns_ > kMaxEmptyNs ? 0 : pulse_lag_ns_);
  Step step{positions(), now_ns, std::min(present_ns, std::ranges::min(numberable(now)))};
  step.silent_ns = std::min(step.horizon_ns, present_less(pulse_lag_ns_));
  step.pulse_lag_ns = pulse_lag_ns_;
  step.read_by_ns = now_ns;
  const std::vector<Duration> patience = patiences(now);
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    const Lane& lane = lanes_[partition];
    const int64_t limit_ns = closable(lane, now, patience[partition]);
    auto& [detectors_ns, monitors_ns] = step.complete_ns;
    if (lane.use.detectors) detectors_ns = std::min(detectors_ns, limit_ns);
    if (lane.use.monitors) monitors_ns = std::min(monitors_ns, limit_ns);
    step.silent_ns = std::min(step.silent_ns, closable(lane, now, config_.idle));
  }
  return step;
}

std::vector<int64_t> Pacer::positions() const {
  std::vector<int64_t> positions;
  positions.reserve(lanes_.size());
  for (const Lane& lane : lanes_) positions.push_back(lane.next);
  return positions;
}

}  // namespace halvard::kafka
