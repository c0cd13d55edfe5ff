#pragma once

#include <map>

#include "pipeline/frames/frame_state.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard::root {

/// Orders each run's gate shut or open, by the newest readings that frames have had. It keeps the
/// gates of planned runs too, so that those count from their first pulse.
class GateKeeper {
 public:
  /// All that it is given outlives it.
  GateKeeper(Context& context, const FrameState& frame_state, CommandClient& commands)
      : context_(context), frame_state_(frame_state), commands_(commands) {}

  /// Call it whenever the frame state has changed.
  void advance();

 private:
  struct Order {
    bool shuts = false;
    bool answered = false;
    /// The order, and then the time that it is given to show in the frame state.
    Pending step;
  };

  /// Empty if the sensor is known to be in range.
  std::string why_shut(const std::string& name, const Gate& gate);
  void give(RunId run, const std::string& cause);

  Context& context_;
  const FrameState& frame_state_;
  CommandClient& commands_;
  /// By the description's version. It holds only the last.
  std::map<uint64_t, Instrument> described_;
  std::map<RunId, Order> orders_;
};

}  // namespace halvard::root
