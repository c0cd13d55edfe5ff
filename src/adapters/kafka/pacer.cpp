#include "adapters/kafka/pacer.hpp"

#include <algorithm>

#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

Pacer::Pacer(const Config& config, const std::vector<Place>& places, Instant now,
             Instant quiet_from)
    : config_(config), quiet_from_(quiet_from) {
  for (const Place& place : places) {
    lanes_.push_back({.use = config.topics.at(place.partition.topic),
                      .next = place.next,
                      .end = place.next,
                      .last_ns = std::min(place.pulse_ns, place.written_ns),
                      .heard_at = quiet_from});
    note_present(place.written_ns, now);
  }
}

void Pacer::set_ends(const std::vector<int64_t>& ends) {
  for (size_t partition = 0; partition < lanes_.size(); ++partition) {
    lanes_[partition].end = ends[partition];
  }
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
                 int64_t now_ns) {
  note_present(written_ns, now);
  if (!time_ns) return;
  // A time that neither clock has reached must not close the pulses before it.
  const int64_t clock_ns = std::max(now_ns, written_ns);
  const int64_t told_ns =
      *time_ns - kMaxClockLeadNs > clock_ns ? written_ns : std::min(*time_ns, clock_ns);
  Lane& lane = lanes_[partition];
  lane.reached_ns = std::max(lane.reached_ns, std::min(lane.last_ns, told_ns));
  lane.last_ns = told_ns;
  lane.heard_at = std::max(lane.heard_at, now);
  note_present(told_ns, now);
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
    if (lane.next < lane.end && (!found || lane.reached_ns < lanes_[*found].reached_ns)) {
      found = partition;
    }
  }
  return found;
}

bool Pacer::unread(const Lane& lane, Instant now) const {
  return lane.next < lane.end || (lane.use.runs && now < quiet_from_) ||
         (lane.stalled_at && now < *lane.stalled_at + config_.idle);
}

int64_t Pacer::closable(const Lane& lane, Instant now, Duration patience) const {
  const bool awaited = lane.use.has_pulses() && now < lane.heard_at + patience;
  // A pulse exactly `disorder` behind may still come.
  return awaited || unread(lane, now) ? lane.reached_ns - config_.disorder.count() - 1 : kNeverNs;
}

int64_t Pacer::newest_ns() const {
  int64_t newest_ns = 0;
  for (const Lane& lane : lanes_) {
    if (lane.use.has_pulses()) newest_ns = std::max(newest_ns, lane.reached_ns);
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

Step Pacer::step(Instant now, int64_t now_ns) const {
  // With nothing to wait for, time is what both the bridge's clock and the messages agree on.
  const int64_t told_ns = present_ ? (now.time_since_epoch() + *present_).count() : 0;
  int64_t present_ns = std::min(now_ns, told_ns) - config_.disorder.count() - 1;
  present_ns = std::max(present_ns, newest_ns());
  Step step{positions(), now_ns, std::min(present_ns, std::ranges::min(numberable(now)))};
  step.silent_ns = step.horizon_ns;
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
