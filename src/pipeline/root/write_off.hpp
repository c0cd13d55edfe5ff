#pragma once

#include "pipeline/root/composer.hpp"
#include "runtime/message.hpp"
#include "storage/log/ranges.hpp"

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

/// Carries out an order for the source's next windows, whose last frames are lost.
Commit compose_without_frames(const Instrument& instrument, const FrameState& frame_state,
                              SourceIndex source, PulseRange pulses);

/// For each source that has yet to correct a window whose last frame may be among the `lost`
/// entries of the frame stream. Those have no window from `reach` on.
std::vector<WriteOff> orders_for_lost_frames(const Instrument& instrument,
                                             const FrameState& frame_state, store::OffsetRange lost,
                                             Pulse reach, const std::string& by);

}  // namespace halvard::root
