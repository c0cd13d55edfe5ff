#include "formats/transit.hpp"

#include <algorithm>

namespace halvard {
namespace {

/// Two clocks that nobody sets drift apart by less than one part in so many.
constexpr int kTransitDriftParts = 2000;
/// A host's two clocks have parted if they differ by more than this about the time that has passed.
constexpr Duration kClocksPart = 100ms;

/// Nothing if it is wild.
std::optional<Duration> elapsed(int64_t from_ns, int64_t to_ns) {
  Duration::rep between = 0;
  if (__builtin_sub_overflow(to_ns, from_ns, &between) || Duration(between) < -kClocksPart ||
      Duration(between) > std::chrono::years(1)) {
    return std::nullopt;
  }
  return Duration(between);
}

}  // namespace

HostTime host_time(int64_t wall_ns, Instant now) {
  return {now.time_since_epoch().count(), wall_ns};
}

Duration Transit::delay(const std::optional<HostTime>& sent, Instant now) {
  if (!sent) return {};
  Prompt prompt{*sent, now, now};
  const auto due = [now](Instant last, Duration step) {
    return std::min(now, last + step + step / kTransitDriftParts);
  };
  if (last_) {
    const auto steady = elapsed(last_->sent.steady_ns, sent->steady_ns);
    const auto wall = elapsed(last_->sent.wall_ns, sent->wall_ns);
    if (steady && wall && std::chrono::abs(*steady - *wall) <= kClocksPart) {
      prompt = {*sent, due(last_->by_steady, *steady), due(last_->by_wall, *wall)};
    }
  }
  last_ = prompt;
  return now - std::max(prompt.by_steady, prompt.by_wall);
}

}  // namespace halvard
