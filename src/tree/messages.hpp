#pragma once

// A parent opens one link to a child for each subscription or sum, and closes it to cancel.

#include "base/time.hpp"
#include "frames/commit.hpp"
#include "runtime/message.hpp"
#include "windows/share_set.hpp"

namespace halvard::tree {

/// Asks for every window of these shares, each from its frontier on. The child may sum them.
struct Subscribe {
  static constexpr MessageType kType = 0x0501;
  ShareSet set;
  /// For each of the shares, the first pulse that the parent has not counted.
  std::vector<Pulse> frontier;
  MSGPACK_DEFINE(set, frontier)
};

/// The counts of one window from exactly the shares that it names.
struct Delta {
  static constexpr MessageType kType = 0x0502;
  Pulse begin;
  Pulse end;
  std::vector<Share> shares;
  Counts counts;
  Stamps stamps;
  /// The source's in this window: the same for every share, and not summed.
  Gaps gaps;
  MSGPACK_DEFINE(begin, end, shares, counts, stamps, gaps)
};

/// Asks for these shares' totals over a run from its first pulse to `end`.
struct SumRequest {
  static constexpr MessageType kType = 0x0503;
  ShareSet set;
  RunId run = kNoRun;
  Pulse begin;
  Pulse end;
  /// Replay into this histogram alone, instead of those that were in force.
  std::optional<HistogramSpec> histogram;
  MSGPACK_DEFINE(set, run, begin, end, histogram)
};

struct SumReply {
  static constexpr MessageType kType = 0x0504;
  Counts counts;
  /// Events that it needs have left the log and the archive, so `counts` mean nothing.
  bool gone = false;
  MSGPACK_DEFINE(counts, gone)
};

/// A parent asks this of a child whose window is late, to tell a busy child from a lost one.
struct Probe {
  static constexpr MessageType kType = 0x0506;
  MSGPACK_DEFINE()
};

/// The answer to a `Probe`, and the first answer to a `Subscribe`.
struct Alive {
  static constexpr MessageType kType = 0x0507;
  /// All of this node's workers are late.
  bool stuck = false;
  /// It changes with each part of a large window that is done, as no delta comes meanwhile.
  uint64_t parts = 0;
  MSGPACK_DEFINE(stuck, parts)
};

/// A sum may need a long replay. A child that has no answer yet says this.
struct Working {
  static constexpr MessageType kType = 0x0505;
  static constexpr Duration kInterval = 500ms;
  /// After this much silence, the work is given to someone else.
  static constexpr Duration kPatience = 2s;
  MSGPACK_DEFINE()
};

}  // namespace halvard::tree
