#pragma once

#include "base/time.hpp"

// Every duration of the tree, the windows and the workers. None decides a count.
namespace halvard::tree {

/// What a busy machine's scheduler may hold a process up for. A worker is given this, beyond twice
/// the usual delay, before a sibling is asked. The levels above allow for those below.
inline constexpr Duration kLeastWait = 10ms;
inline constexpr Duration kLeastWaitForNode = kLeastWait * 3 / 2;
inline constexpr Duration kLeastWaitForMerger = 2 * kLeastWaitForNode;
/// A node or a merger sends what it has of a window only after its own stand-ins have had time.
inline constexpr Duration kNodeHold = 3 * kLeastWait;
inline constexpr Duration kMergerHold = 4 * kLeastWaitForNode;

/// No cause is taken to be shared for longer, so that a majority that fails is stood in for too.
/// It is also how often long work is said to go on, and how often workers report.
inline constexpr Duration kLongestWait = 1s;
/// Nothing at all has come, though the peer speaks at least once in `kLongestWait`.
inline constexpr Duration kSilence = 2 * kLongestWait;

/// A source whose watermark stands still for this long, and for two windows, has stopped.
inline constexpr Duration kSourceSilence = 200ms;

/// How often a process that is away is dialled. It bounds how long one that is back stays unused.
inline constexpr Duration kRedialInterval = 250ms;

}  // namespace halvard::tree
