#pragma once

// A worker dials its node, which reads the log for it.

#include "formats/tree_messages.hpp"
#include "pipeline/windows/assembler.hpp"
#include "runtime/role.hpp"

namespace halvard::worker {

struct Hello {
  static constexpr MessageType kType = 0x0511;
  uint32_t index = 0;
  MSGPACK_DEFINE(index)
};

/// The settings of the tasks that follow.
struct UseSettings {
  static constexpr MessageType kType = 0x0512;
  Settings settings;
  MSGPACK_DEFINE(settings)
};

/// Some of a table that later settings may name without its values.
struct ComingSection {
  static constexpr MessageType kType = 0x051b;
  TableSection section;
  Bytes bytes;
  MSGPACK_DEFINE(section, bytes)
};

/// One share's events in one window, or in one part of a large one.
struct Task {
  static constexpr MessageType kType = 0x0513;
  /// If it is 0, this stands for any number of one run's windows that had nothing to fold, and gets
  /// no answer.
  uint64_t id = 0;
  ShareSet share;
  Pulse begin;
  Pulse end;
  RunId run = kNoRun;
  Pulse run_begin;
  std::optional<ResumePoint> barrier;
  /// From `wrap_events`.
  Shelved events;
  /// The result of the part before, which this one's includes. So any worker can take any part.
  std::optional<Counts> earlier;
  bool more = false;
  MSGPACK_DEFINE(id, share, begin, end, run, run_begin, barrier, events, earlier, more)
};

/// One share's part of a sum.
struct SumTask {
  static constexpr MessageType kType = 0x0514;
  uint64_t id = 0;
  tree::SumRequest request;
  MSGPACK_DEFINE(id, request)
};

struct CancelSum {
  static constexpr MessageType kType = 0x0515;
  uint64_t id = 0;
  MSGPACK_DEFINE(id)
};

struct Result {
  static constexpr MessageType kType = 0x0516;
  uint64_t id = 0;
  Counts counts;
  /// For a sum, as in a `SumReply`. For a task, bytes that it names have left their shelf.
  bool gone = false;
  MSGPACK_DEFINE(id, counts, gone)
};

/// The whole windows from `begin` up to `end`.
struct Gap {
  Pulse begin;
  Pulse end;
  MSGPACK_DEFINE(begin, end)
};

/// In rising order, and none is empty.
using Gaps = std::vector<Gap>;

/// Takes the pulses before `end` out of the first gap.
inline void fill_first(Gaps& gaps, Pulse end) {
  gaps.front().begin = end;
  if (end >= gaps.front().end) gaps.erase(gaps.begin());
}

/// A worker asks its node for old windows of one share. They come in order, as `ReplayTask`s.
struct Replay {
  static constexpr MessageType kType = 0x0517;
  uint64_t id = 0;
  ShareSet share;
  Gaps gaps;
  /// It saves a search, if a gap begins at its cut.
  std::optional<ResumePoint> resume;
  MSGPACK_DEFINE(id, share, gaps, resume)
};

struct ReplayTask {
  static constexpr MessageType kType = 0x0518;
  uint64_t id = 0;
  Pulse begin;
  Pulse end;
  /// Present if they are not those of this replay's last task.
  std::optional<Settings> settings;
  std::vector<PulseBlocks> blocks;
  /// As in a `WindowInput`. A window may begin again at part 0.
  uint32_t part = 0;
  bool more = false;
  MSGPACK_DEFINE(id, begin, end, settings, blocks, part, more)
};

/// The answer to each `ReplayTask`.
struct Replayed {
  static constexpr MessageType kType = 0x0519;
  uint64_t id = 0;
  MSGPACK_DEFINE(id)
};

/// From a worker, it wants no more. From a node, the next window's events are gone.
struct EndReplay {
  static constexpr MessageType kType = 0x051a;
  uint64_t id = 0;
  MSGPACK_DEFINE(id)
};

}  // namespace halvard::worker
