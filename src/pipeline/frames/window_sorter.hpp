#pragma once

#include <map>

#include "formats/slices.hpp"

namespace halvard {

/// Gives windows' counts their places in one histogram that awaits sensors, once their frames have
/// the readings. It is a pure function of the frames, so all that add them up agree.
class WindowSorter {
 public:
  /// Takes each frame of a window with the counts that it brings, and returns what the histogram
  /// gains by it. Events are `outside` until they are placed, and are then taken from there modulo
  /// 2^64. Returns nothing if the counts are malformed.
  [[nodiscard]] std::optional<Counts> take(const Instrument& instrument, const HistogramSpec& spec,
                                           const Frame& frame, std::span<const Counts> counts);

  MSGPACK_DEFINE(waiting_)

 private:
  /// By the end of their window, as they were folded.
  std::map<Pulse, Counts> waiting_;
};

}  // namespace halvard
