#include "runtime/path_state.hpp"

#include <algorithm>

#include "runtime/durations.hpp"

namespace halvard {
namespace {

/// Linux's, for a lone small packet.
constexpr Duration kDelayedAcknowledgement = 40ms;

}  // namespace

std::optional<Duration> queue_on(const PathState& path) {
  // At the latest acknowledgement, the byte was this old.
  const Duration age = path.written_ago - path.acknowledged_ago;
  const Duration took =
      path.awaits_acknowledgement ? std::max(path.round_trip, age) : std::min(path.round_trip, age);
  const Duration unheard = path.awaits_acknowledgement ? path.acknowledged_ago : path.written_ago;
  if (unheard > port::kLongestTurn + 2 * took) return std::nullopt;
  const Duration queue = std::max(took - path.least_round_trip, Duration{});
  if (!path.sparse || queue < port::kShortQueue) return queue;
  if (queue < kDelayedAcknowledgement + port::kShortQueue) return std::nullopt;
  return queue - kDelayedAcknowledgement;
}

}  // namespace halvard
