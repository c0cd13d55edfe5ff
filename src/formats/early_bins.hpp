#pragma once

// The leading root sends each frame's bins to gateways beside its summary, so that no picture waits
// for the frame stream. They prove nothing by themselves, since that root may have been fenced.

#include "formats/summary_stream.hpp"
#include "runtime/message.hpp"

namespace halvard {

/// A gateway opens a link to each root with this.
struct WantEarlyBins {
  static constexpr MessageType kType = 0x0528;
  MSGPACK_DEFINE()
};

struct EarlyBins {
  static constexpr MessageType kType = 0x0529;
  /// The summary that they belong to. It names the shares, and so decides every count.
  SummaryHead head;
  /// The encoded `CommitBody`.
  Bytes body;
  MSGPACK_DEFINE(head, body)
};

}  // namespace halvard
