#pragma once

// A worker dials its node, which reads the log for it.

#include "runtime/role.hpp"
#include "tree/messages.hpp"
#include "windows/assembler.hpp"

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

/// One share's events in one window.
struct Task {
  static constexpr MessageType kType = 0x0513;
  uint64_t id = 0;
  ShareSet share;
  Pulse begin;
  Pulse end;
  RunId run = kNoRun;
  Pulse run_begin;
  std::optional<ResumePoint> barrier;
  std::vector<PulseBlocks> blocks;
  MSGPACK_DEFINE(id, share, begin, end, run, run_begin, barrier, blocks)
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
  MSGPACK_DEFINE(id, counts)
};

}  // namespace halvard::worker
