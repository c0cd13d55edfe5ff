#pragma once

#include "base/time.hpp"

namespace halvard::root {

/// A standby gives the leader at least this long. It is about what a takeover costs, so replacing
/// a leader that is less late would gain nothing.
inline constexpr Duration kLeastWait = 25ms;
/// No wait for the log grows past this, which leaves a takeover time to correct every frame within
/// the 5 s that are promised. The frame stream always gets this long, since no frame waits for it.
inline constexpr Duration kLongestWait = 2s;
/// A partial frame goes out this long after its window is due, which keeps the gap between frames
/// under two windows. Where windows usually take longer, it grows up to three times that.
inline constexpr Duration kPartialAfter = 65ms;
inline constexpr Duration kLatestPartial = 3 * kPartialAfter;

}  // namespace halvard::root
