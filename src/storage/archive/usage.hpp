#pragma once

#include <optional>
#include <string>

#include "runtime/message.hpp"

namespace halvard::archive {

/// Unlike an operator's questions, it leaves an idle archiver idle.
struct UsageRequest {
  static constexpr MessageType kType = 0x0218;
  std::string instrument;
  MSGPACK_DEFINE(instrument)
};

struct UsageReply {
  static constexpr MessageType kType = 0x0219;
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
  /// Nothing if it has no part in the instrument's events.
  std::optional<uint64_t> events_bytes;
  MSGPACK_DEFINE(used_bytes, free_bytes, events_bytes)
};

}  // namespace halvard::archive
