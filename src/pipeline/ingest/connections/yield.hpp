#pragma once

#include "base/ids.hpp"
#include "runtime/message.hpp"

namespace halvard::ingest {

/// So that a sender that hangs holds nothing back for long.
inline constexpr Duration kYieldLasts = 30s;

/// From a command that frees full disks for a stopped run. The sources that have closed all pulses
/// before `end` leave the room to the others, until the link closes or `kYieldLasts` has passed.
struct Yield {
  static constexpr MessageType kType = 0x0419;

  Pulse end;
  MSGPACK_DEFINE(end)
};

}  // namespace halvard::ingest
