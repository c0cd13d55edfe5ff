#pragma once

// A parent opens one link to a child for each subscription or sum, and closes it to cancel.

#include "formats/frame_commit.hpp"
#include "model/shares/share_set.hpp"
#include "runtime/message.hpp"

namespace halvard::tree {

/// The state of a child that is late for long, among the parts of its parent's report.
inline constexpr const char* kLateChild = "late";

/// Asks for every window of these shares, each from its frontier on. The child may sum them.
struct Subscribe {
  static constexpr MessageType kType = 0x0501;
  ShareSet set;
  /// For each of the shares, the first pulse that the parent has not counted.
  std::vector<Pulse> frontier;
  /// From this pulse on, the parent learns each window's width from the deltas of other shares. It
  /// wants no delta for a window in which all of these are idle.
  Pulse told_from = Pulse::max();
  MSGPACK_DEFINE(set, frontier, told_from)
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
  /// The source's shares from this one on are idle in this window, and so have no counts.
  uint32_t width = UINT32_MAX;
  MSGPACK_DEFINE(begin, end, shares, counts, stamps, gaps, width)
};

/// Asks for these shares' totals over a run from its first pulse to `end`.
struct SumRequest {
  static constexpr MessageType kType = 0x0503;
  ShareSet set;
  RunId run = kNoRun;
  Pulse begin;
  Pulse end;
  MSGPACK_DEFINE(set, run, begin, end)
};

struct SumReply {
  static constexpr MessageType kType = 0x0504;
  Counts counts;
  /// Events that it needs have left the log and the archive, so `counts` mean nothing.
  bool gone = false;
  MSGPACK_DEFINE(counts, gone)
};

/// On a subscription's link: the parent wants no window before this pulse.
struct Skip {
  static constexpr MessageType kType = 0x0508;
  Pulse pulse;
  /// The log has had the window that begins there for a while, and the parent waits for it.
  bool overdue = false;
  MSGPACK_DEFINE(pulse, overdue)
};

/// A node has got an overdue window by going round this other one, its machine's follower. The
/// parent could not tell that one from those that it held up.
struct WentRound {
  static constexpr MessageType kType = 0x0509;
  std::string node;
  MSGPACK_DEFINE(node)
};

/// Long work goes on: a sum that needs a replay, or a window that is folded in parts.
struct Working {
  static constexpr MessageType kType = 0x0505;
  MSGPACK_DEFINE()
};

}  // namespace halvard::tree
