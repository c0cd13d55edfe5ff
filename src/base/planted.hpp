#pragma once

namespace halvard {

/// Bugs that the simulator switches on, to show that its checks would catch them.
enum class Bug {
  kNone,
  kMissingSync,
  kMissingFence,
  kTrustedEmptyDisk,
  kTrustedForeignDisk,
  kBinsSavedBeforeCommit,
  kUnsavedSummariesIgnored,
  kBinsNotFoldedAgain,
  kEarlyBinsByNumber,
  kRunFinishedBeforeItsBins,
  kDeltaAddedTwice,
  kPublishBeforeCommit,
  kReplayFromWrongOffset,
  kListedWithOneReceipt,
  kReceiptBeforeSync,
  kUnlistedDropped,
  kPieceByNumber,
  kNoHedge,
  kReleasedUnarchived,
  kTakenOverUnread,
  kTakenOverTwice,
  kDroppedOutOfTurn,
  kLaggingArchiverTrusted,
  kReplacedSourceTrusted,
  kQuorumInOneRack,
  kPieceInOneRack,
  kIdleQuorumKept,
  kArchivedInOneRack,
  kReusedShelfTrusted,
  kLostEventsTakenForNone,
};

/// Only test programs assign to this; the `halvard` program has no way to.
inline thread_local Bug planted_bug = Bug::kNone;

inline bool planted(Bug bug) {
  return planted_bug == bug;
}

}  // namespace halvard
