#pragma once

// The durations that steer the data's path, in its order, each with its reason. They decide when
// to act. No answer depends on any of them.

#include "base/time.hpp"

// Who gets a port.
namespace halvard::port {

/// A queue that costs a live window nothing that a user would see. Those from which each urgency
/// stands back are multiples of it.
inline constexpr Duration kShortQueue = 5ms;
/// No step of work holds up the next for longer, and no rest lasts longer, so that all work ends
/// even if the trouble does not. What a link has said of its queues lasts as long.
inline constexpr Duration kLongestTurn = 250ms;

}  // namespace halvard::port

// When a source acts on a late ingest.
namespace halvard::source {

/// An answer is late after this, plus twice the usual delay. Pings and retries are at least this
/// far apart.
inline constexpr Duration kLeastWait = 10ms;
/// No ingest is given longer to say anything, nor at first to get a step further, since frames are
/// promised within 5 s of a recovery. Pings and retries are at most a tenth of it apart.
inline constexpr Duration kLongestWait = 2500ms;
/// How often clocks are compared, and a source that follows timing tries its ingest while timing
/// stands still.
inline constexpr Duration kNudgeInterval = 1s;
/// What each byte on its way adds to a wait. A ping stands behind it, and a move sends it again.
inline constexpr Duration kWaitForByte{40};

}  // namespace halvard::source

// When to act on a late piece.
namespace halvard::pieces {

/// Another host is asked after this, plus twice the usual delay.
inline constexpr Duration kLeastPatience = 15ms;
inline constexpr Duration kMostPatience = 2s;
/// How often a host that is behind is called, and how often a host asks what it may drop.
inline constexpr Duration kReviewInterval = 250ms;

}  // namespace halvard::pieces

// The log's writers, readers and nodes.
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

// The tree, the windows and the workers.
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

// The roots.
namespace halvard::root {

/// A standby gives the leader at least this long. It is about what a takeover costs, so replacing
/// a leader that is less late would gain nothing.
inline constexpr Duration kLeastWait = 25ms;
/// Only takeovers that do not help make a wait for the log grow past this, which leaves one time to
/// correct every frame within the 5 s that are promised. The frame stream always gets this long,
/// since no frame waits for it.
inline constexpr Duration kLongestWait = 2s;
/// A partial frame goes out this long after its window is due, which keeps the gap between frames
/// under two windows. Where windows usually take longer, it grows up to three times that.
inline constexpr Duration kPartialAfter = 65ms;
inline constexpr Duration kLatestPartial = 3 * kPartialAfter;

}  // namespace halvard::root
