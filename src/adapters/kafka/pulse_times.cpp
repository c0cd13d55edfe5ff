#include "adapters/kafka/pulse_times.hpp"

#include <algorithm>
#include <cstdlib>

namespace halvard::kafka {
namespace {

/// At SNS's drift, one is needed every 80 s, so these last for five hours.
constexpr size_t kMaxAnchors = 256;

}  // namespace

Pulse PulseTimes::number(int64_t time_ns) {
  const Pulse pulse = progress_.next_pulse;
  std::vector<Anchor>& anchors = progress_.anchors;
  const auto fits = [&](const Anchor& anchor) {
    const int64_t since_ns = time_ns - anchor.time_ns;
    const int64_t periods = (since_ns + (period_ns_ / 2)) / period_ns_;
    return anchor.pulse + periods == pulse &&
           std::abs(since_ns - (periods * period_ns_)) <= period_ns_ / 8;
  };
  if (anchors.empty() || !fits(anchors.back())) anchors.push_back({pulse, time_ns});
  if (anchors.size() > kMaxAnchors) anchors.erase(anchors.begin());
  ++progress_.next_pulse;
  progress_.last_pulse_ns = time_ns;
  return pulse;
}

std::optional<std::pair<Pulse, Pulse>> PulseTimes::locate(int64_t time_ns) const {
  const std::vector<Anchor>& anchors = progress_.anchors;
  const int64_t rounded_ns = time_ns + (period_ns_ / 2);
  const auto next = std::ranges::upper_bound(anchors, rounded_ns, {}, &Anchor::time_ns);
  if (next == anchors.begin()) return std::nullopt;
  const Anchor& anchor = *std::prev(next);
  return std::pair(anchor.pulse + ((rounded_ns - anchor.time_ns) / period_ns_),
                   next == anchors.end() ? progress_.next_pulse : next->pulse);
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
