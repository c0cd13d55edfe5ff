#pragma once

#include "pipeline/root/composer.hpp"
#include "runtime/message.hpp"

namespace halvard::root {

/// An operator sends it to each root, again and again until the frame stream shows the orders. It
/// is not answered.
struct WriteOffRequest {
  static constexpr MessageType kType = 0x0611;
  std::vector<WriteOff> orders;
  MSGPACK_DEFINE(orders)
};

/// Carries out an order for the timing stream. One window stands for all that are lost. It has no
/// pulses, and waits for the other sources to be written off too.
Commit compose_without_timing(const Instrument& instrument, const FrameState& frame_state,
                              const WriteOff& order);

}  // namespace halvard::root
