#pragma once

#include "base/time.hpp"

// Every level measures from the same moment, when the log has the whole window, so these do not
// add up. The deadlines are the
// least that is allowed: each grows with the delays that its level usually sees.
namespace halvard::tree {

/// A sibling takes a worker's task.
inline constexpr Duration kWorkerDeadline = 10ms;
/// A node sends what it has.
inline constexpr Duration kNodeHold = 25ms;
/// Another node or merger takes the shares of one that is silent. One that is mending trouble of
/// its own answers a probe, and is left to it.
inline constexpr Duration kChildDeadline = 30ms;
/// A merger sends what it has.
inline constexpr Duration kMergerHold = 50ms;
/// No deadline grows past this.
inline constexpr Duration kLongestDeadline = 1s;

}  // namespace halvard::tree
