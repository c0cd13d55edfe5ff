#pragma once

// One node of a machine, its follower, reads the log for the others. Each opens a link to it for
// each set of shares that it folds.

#include "pipeline/windows/assembler.hpp"

namespace halvard::supply {

/// Asks for every window of these shares from a pulse on.
struct Follow {
  static constexpr MessageType kType = 0x0531;
  ShareSet set;
  Pulse from;
  MSGPACK_DEFINE(set, from)
};

struct ShareCut {
  /// From `wrap_events`.
  Shelved events;
  /// Of the events themselves.
  uint64_t bytes = 0;
  MSGPACK_DEFINE(events, bytes)
};

/// What a node needs of a `WindowInput` to give its workers their tasks.
struct CutWindow {
  static constexpr MessageType kType = 0x0532;
  /// Towards limits, even an empty one counts as this many bytes.
  static constexpr uint64_t kLeastWeight = uint64_t{128} << 10;

  Pulse begin;
  Pulse end;
  RunId run = kNoRun;
  Pulse run_begin;
  uint64_t settings_version = 0;
  Offset settings_at;
  std::optional<ResumePoint> barrier;
  int64_t ingested_ns = 0;
  Gaps gaps;
  uint32_t part = 0;
  bool more = false;
  std::vector<ShareCut> shares;
  uint32_t width = 0;
  MSGPACK_DEFINE(begin, end, run, run_begin, settings_version, settings_at, barrier, ingested_ns,
                 gaps, part, more, shares, width)

  uint64_t bytes() const {
    uint64_t sum = 0;
    for (const ShareCut& share : shares) sum += share.bytes;
    return sum;
  }
  uint64_t weight() const { return kLeastWeight + bytes(); }
};

/// Those of the next window, without their tables' values, which each node reads for itself.
struct NextSettings {
  static constexpr MessageType kType = 0x0533;
  Settings settings;
  MSGPACK_DEFINE(settings)
};

/// As in `SettingsFinder::expect_table`.
struct ComingTable {
  static constexpr MessageType kType = 0x0534;
  std::string part;
  Offset first;
  MSGPACK_DEFINE(part, first)
};

/// The node has finished with windows of this weight.
struct Taken {
  static constexpr MessageType kType = 0x0535;
  /// It says so whenever it has that much to say. A follower sends up to four times as much ahead.
  static constexpr uint64_t kStep = uint64_t{4} << 20;

  uint64_t weight = 0;
  MSGPACK_DEFINE(weight)
};

/// The follower has gone on without the node's next window, and closes the link.
struct LeftBehind {
  static constexpr MessageType kType = 0x0536;
  MSGPACK_DEFINE()
};

/// From a node, whose next window is overdue. A follower sends it back if it is waiting for pieces,
/// since another reader would only take from the same port.
struct StillFetching {
  static constexpr MessageType kType = 0x0537;
  MSGPACK_DEFINE()
};

/// Whether nobody waits for the node's idle windows. A follower then keeps them back until the node
/// has work, a barrier or the end of a run, so that it can sleep.
struct MayPostpone {
  static constexpr MessageType kType = 0x0538;
  static constexpr size_t kMaxWindows = 64;

  bool may = false;
  MSGPACK_DEFINE(may)
};

/// With a shelf, the events are left there.
CutWindow cut_window(WindowInput input, Shelf* shelf);

}  // namespace halvard::supply
