#pragma once

#include "base/time.hpp"

// When a source acts on a late ingest. No answer depends on any of these.
namespace halvard::source {

/// An answer is late after this, plus twice the usual delay. Pings and retries are at least this
/// far apart.
inline constexpr Duration kLeastWait = 10ms;
/// No ingest is given longer to say anything or to get a step further, since frames are promised
/// within 5 s of a recovery. Pings and retries are at most a tenth of it apart.
inline constexpr Duration kLongestWait = 2500ms;
/// How often a source that follows timing tries its ingest while timing stands still.
inline constexpr Duration kNudgeInterval = 1s;
/// What each byte on its way adds to a wait. A ping stands behind it, and a move sends it again.
inline constexpr Duration kWaitForByte{40};

}  // namespace halvard::source
