#pragma once

// Every duration of the log's writers, readers and nodes. None decides what is committed.

#include "base/time.hpp"

namespace halvard::log {

/// The least that a hedge waits, on top of twice the usual delay: a few round trips and a sync.
inline constexpr Duration kLeastWait = 20ms;
/// The most that it waits. Turning away cancels a read, so an overloaded disk gets this long.
inline constexpr Duration kLongestWait = 8s;
/// How long a commit point waits for an entry to travel with. Just over a pulse at 60 Hz.
inline constexpr Duration kCommitHold = 25ms;
/// How long a lazy reader's entries wait for one that wakes, and how often a writer offers refused
/// entries again.
inline constexpr Duration kLazyHold = 100ms;
/// The longest pause between tries of what failed, and the delay of news that only matters after
/// two faults. Longer than a window, so that the next window's message makes such news needless.
inline constexpr Duration kRetryPause = 200ms;
/// The step of all upkeep: pings, notes on disk, and looking for unfinished streams.
inline constexpr Duration kTick = 500ms;
/// A link is dialled afresh after this much silence. After half of it, its node counts as away.
inline constexpr Duration kSilenceLimit = 3s;
/// A working link outlasts its last use by this long, since a reader that stood in once may again.
inline constexpr Duration kUnusedLinkLimit = 60s;

}  // namespace halvard::log
