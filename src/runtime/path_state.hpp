#pragma once

#include <optional>

#include "runtime/env.hpp"

namespace halvard {

/// What the sender's kernel knows of one link to another machine. The peer's kernel acknowledges
/// bytes whatever its process does, so this tells of ports and not of disks, cores or pauses.
struct PathState {
  Address peer;
  /// The smoothed round trip, and the least that it has ever been.
  Duration round_trip{};
  Duration least_round_trip{};
  /// How long ago the latest acknowledgement came.
  Duration acknowledged_ago{};
  /// How long ago the oldest byte that awaits one was written, or else the last byte.
  Duration written_ago{};
  bool awaits_acknowledgement = false;
  /// It carries less than a packet at a time, whose acknowledgement the peer may put off.
  bool sparse = false;
};

/// How long bytes stand in queues there and back. Nothing if the link is idle, silent or ambiguous.
std::optional<Duration> queue_on(const PathState& path);

}  // namespace halvard
