#include "adapters/kafka/pulse_times.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/find_pulse.hpp"

namespace halvard::kafka {
namespace {

/// At SNS's drift, one is needed every 80 s, so these last for five hours.
constexpr size_t kMaxAnchors = 256;
/// Where times jitter, every open pulse may need an anchor. Those beyond the above are rounded to
/// ticks, and each is packed as two small numbers: how many pulses it is after the one before, and
/// by how many ticks it is off from there.
constexpr int64_t kTicksInPeriod = 32;

}  // namespace

PulseTimes::PulseTimes(Progress& progress, int64_t period_ns)
    : progress_(progress), period_ns_(period_ns) {
  const std::vector<int64_t>& packed = progress.earlier_anchors;
  Pulse pulse;
  int64_t ticks = 0;
  for (size_t at = 0; at + 1 < packed.size(); at += 2) {
    pulse = pulse + packed[at];
    ticks += (packed[at] * kTicksInPeriod) + packed[at + 1];
    anchors_.push_back({pulse, ticks * (period_ns_ / kTicksInPeriod)});
  }
  anchors_.insert(anchors_.end(), progress.anchors.begin(), progress.anchors.end());
}

void PulseTimes::save() {
  const Pulse open = std::min(progress_.open.detectors, progress_.open.monitors);
  size_t first = 0;
  while (anchors_.size() - first > kMaxAnchors && anchors_[first + 1].pulse <= open) ++first;
  anchors_.erase(anchors_.begin(), anchors_.begin() + first);
  const auto exact = anchors_.end() - std::min(anchors_.size(), kMaxAnchors);
  progress_.anchors.assign(exact, anchors_.end());
  std::vector<int64_t>& packed = progress_.earlier_anchors;
  packed.clear();
  const int64_t tick_ns = period_ns_ / kTicksInPeriod;
  Anchor before;
  for (Anchor& anchor : std::ranges::subrange(anchors_.begin(), exact)) {
    anchor.time_ns = (anchor.time_ns + (tick_ns / 2)) / tick_ns * tick_ns;
    const auto pulses = static_cast<int64_t>(anchor.pulse - before.pulse);
    const int64_t ticks = (anchor.time_ns - before.time_ns) / tick_ns;
    packed.insert(packed.end(), {pulses, ticks - (pulses * kTicksInPeriod)});
    before = anchor;
  }
}

Pulse PulseTimes::number(int64_t time_ns) {
  const Pulse pulse = progress_.next_pulse;
  const auto fits = [&](const Anchor& anchor) {
    const int64_t since_ns = time_ns - anchor.time_ns;
    const int64_t periods = (since_ns + (period_ns_ / 2)) / period_ns_;
    return anchor.pulse + periods == pulse &&
           std::abs(since_ns - (periods * period_ns_)) <= period_ns_ / 8;
  };
  if (anchors_.empty() || !fits(anchors_.back())) anchors_.push_back({pulse, time_ns});
  ++progress_.next_pulse;
  progress_.last_pulse_ns = time_ns;
  return pulse;
}

std::optional<std::pair<Pulse, Pulse>> PulseTimes::locate(int64_t time_ns) const {
  const auto [last, next, periods] =
      find_pulse_at(anchors_, time_ns + (period_ns_ / 2), static_cast<double>(period_ns_));
  if (last == nullptr) return std::nullopt;
  return std::pair(last->pulse + periods, next == nullptr ? progress_.next_pulse : next->pulse);
}

std::optional<Pulse> PulseTimes::find(int64_t time_ns) const {
  const auto found = locate(time_ns);
  return found && found->first < found->second ? std::optional(found->first) : std::nullopt;
}

std::optional<Pulse> PulseTimes::find_or_earlier(int64_t time_ns) const {
  const auto found = locate(time_ns);
  return found ? std::optional(std::min(found->first, found->second - 1)) : std::nullopt;
}

}  // namespace halvard::kafka
