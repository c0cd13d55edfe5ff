#include "adapters/kafka/pacer.hpp"

#include <algorithm>

namespace halvard::kafka {

namespace {

/// A leap is believed once so many messages in a row bear it out, or so many bytes of them.
constexpr size_t kLeapMessages = 256;
constexpr size_t kLeapBytes = size_t{8} << 20;

}  // namespace

Pacer::Pacer(const Instrument& instrument, const Config& config, const Checkpoint& checkpoint,
             Instant now, Instant quiet_from)
    : disorder_ns_(config.disorder.count()),
      lead_ns_(instrument.pulse_clock_lead.count()),
      idle_(std::min(config.idle, config.give_up)),
      quiet_from_(quiet_from) {
  for (const Place& place : checkpoint.places) {
    const int64_t last_ns = std::min(place.pulse_ns, place.written_ns + lead_ns_);
    lanes_.push_back({.use = config.topics.at(place.partition.topic),
                      .next = place.next,
                      .end = place.next,
                      .last_ns = last_ns,
                      .sure_ns = std::min(last_ns, checkpoint.progress.closed_ns),
                      .told_at = now});
  }
}

void Pacer::set_ends(const std::vector<int64_t>& ends) {
  for (size_t partition = 0; partition < lanes_.size(); ++partition)
    lanes_[partition].end = ends[partition];
}

void Pacer::advance(size_t partition, int64_t next) {
  lanes_[partition].next = std::max(lanes_[partition].next, next);
}

void Pacer::note(size_t partition, int64_t time_ns, int64_t written_ns, Instant now, int64_t now_ns,
                 size_t bytes) {
  written_ns += lead_ns_;
  now_ns += lead_ns_;
  // A time that neither clock has reached must not number the pulses before it.
  const int64_t clock_ns = std::max(now_ns, written_ns);
  const int64_t told_ns =
      time_ns - kMaxClockLeadNs > clock_ns ? written_ns : std::min(time_ns, clock_ns);
  Lane& lane = lanes_[partition];
  const int64_t pair_ns = std::min({lane.last_ns, told_ns, written_ns});
  const int64_t near_ns = lane.sure_ns == 0 ? now_ns : lane.sure_ns + disorder_ns_;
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
  lane.reached_ns = std::max(lane.reached_ns, std::min(lane.last_ns, told_ns));
  lane.last_ns = told_ns;
  lane.told_at = now;
}

/// Older times neither bear it out nor contradict it, since sensors repeat those for ever.
void Pacer::note_leap(Lane& lane, int64_t time_ns, size_t bytes) const {
  if (time_ns <= lane.sure_ns) return;
  Leap& leap = lane.leap;
  if (time_ns < leap.least_ns) leap.least_ns = leap.reached_ns = time_ns;
  const int64_t pair_ns = std::min(std::exchange(leap.last_ns, time_ns), time_ns);
  if (pair_ns <= leap.reached_ns + disorder_ns_) {
    leap.reached_ns = std::max(leap.reached_ns, pair_ns);
  }
  ++leap.messages;
  leap.bytes += bytes;
  if (leap.messages >= kLeapMessages || (leap.messages > 2 && leap.bytes >= kLeapBytes)) {
    lane.sure_ns = std::exchange(leap, {}).reached_ns;
  }
}

std::optional<size_t> Pacer::next_to_read(Instant now, bool is_crowded) const {
  const int64_t least_ns = is_crowded ? limit_ns(now) : 0;
  std::optional<size_t> found;
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    const Lane& lane = lanes_[partition];
    if (!lane.is_unread() || (found && lane.read_ns() >= lanes_[*found].read_ns())) continue;
    if (is_crowded && limit_of(lane, now) >= stop_ns_) continue;
    if (!is_crowded || (waits_for_timing_ ? lane.use.timing : limit_of(lane, now) == least_ns))
      found = partition;
  }
  return found;
}

int64_t Pacer::limit_of(const Lane& lane, Instant now) const {
  const bool is_awaited = lane.use.has_pulses() && now < lane.told_at + idle_;
  // A pulse exactly `disorder` behind may still come.
  return is_awaited || lane.is_unread() ? lane.read_ns() - disorder_ns_ - 1 : kNeverNs;
}

int64_t Pacer::limit_ns(Instant now) const {
  int64_t least_ns = kNeverNs;
  for (const Lane& lane : lanes_) least_ns = std::min(least_ns, limit_of(lane, now));
  return least_ns;
}

int64_t Pacer::newest_ns() const {
  int64_t newest_ns = 0;
  for (const Lane& lane : lanes_) {
    if (lane.use.has_pulses()) newest_ns = std::max(newest_ns, lane.read_ns());
  }
  return newest_ns;
}

Step Pacer::step(Instant now, int64_t now_ns) const {
  Step step{positions(), now_ns, std::min({allowed_ns_.value_or(0), limit_ns(now), stop_ns_})};
  if (!allowed_ns_) step.complete_ns = {0, 0};
  return step;
}

Reckoning Pacer::reckon(Instant now, int64_t now_ns, bool is_crowded) const {
  const bool is_quiet = now >= quiet_from_;
  return {.now_ns = now_ns,
          .horizon_ns = is_quiet ? std::min(newest_ns(), limit_ns(now)) : 0,
          .credible_ns = std::max(now_ns + lead_ns_, newest_ns()) + disorder_ns_,
          .is_caught_up = is_quiet && !next_to_read(now, is_crowded),
          .unread_from_ns = is_crowded ? stop_ns_ : kNeverNs};
}

/// Only once every producer is given up does the clock take the messages' place, so that runs can
/// end. No pulse is then live.
void Pacer::allow(const Review& review, Instant now, int64_t now_ns) {
  const int64_t told_ns = std::min(newest_ns(), limit_ns(now));
  const int64_t clock_ns = std::min(now_ns + lead_ns_ - disorder_ns_, limit_ns(now));
  waits_for_timing_ = review.timed_ns < told_ns - disorder_ns_;
  allowed_ns_ =
      review.is_all_given_up ? std::max(told_ns, clock_ns) : std::min(told_ns, review.timed_ns);
  if (now < quiet_from_) allowed_ns_ = 0;
}

std::vector<int64_t> Pacer::positions() const {
  std::vector<int64_t> positions;
  positions.reserve(lanes_.size());
  for (const Lane& lane : lanes_) positions.push_back(lane.next);
  return positions;
}

}  // namespace halvard::kafka
