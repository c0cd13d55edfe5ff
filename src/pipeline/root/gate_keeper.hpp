#pragma once

#include <map>

#include "pipeline/frames/frame_state.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/root/readings_ahead.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard::root {

/// Orders each run's gate shut or open, by the newest readings that frames have had. It keeps the
/// gates of planned runs too, so that those count from their first pulse.
///
/// Without beam, frames may be of long ago. So a gate opens only if nothing has outdated them
/// since.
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

  /// The sensor of that name and its source. It is null if there is none.
  std::pair<const Sensor*, SourceIndex> find(const std::string& name);
  /// Empty if the frames show the sensor to be in range.
  std::string why_shut(const std::string& name, const Gate& gate);
  /// For such a sensor: whether that is still so.
  bool still_holds(const std::string& name, const Gate& gate);
  void give(RunId run, const std::string& cause);

  Context& context_;
  const FrameState& frame_state_;
  CommandClient& commands_;
  /// By the description's version. It holds only the last.
  std::map<uint64_t, Instrument> described_;
  std::map<RunId, Order> orders_;
  /// Only while a gate is about to open.
  std::map<SourceIndex, ReadingsAhead> ahead_;
  Pending advancing_;
};

}  // namespace halvard::root
