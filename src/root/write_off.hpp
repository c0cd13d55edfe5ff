#pragma once

#include "frames/commit.hpp"
#include "runtime/message.hpp"

namespace halvard::root {

/// An operator sends it to each root, again and again until the frame stream shows the order. It is
/// not answered.
struct WriteOffRequest {
  static constexpr MessageType kType = 0x0611;
  WriteOff order;
  MSGPACK_DEFINE(order)
};

}  // namespace halvard::root
