#pragma once

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/frames/late_events.hpp"

namespace halvard::catalogue {

/// Adds late events to the records of the catalogued runs that have their pulses. It may be begun
/// again with the same events, by any process.
class LateWriter {
 public:
  /// `late` is in the order committed. `done` may destroy the writer, which `editor` outlives.
  LateWriter(Editor& editor, std::vector<LateEvents> late, std::function<void()> done);

 private:
  /// Goes back from this run until one began before all the events.
  void write_from(RunId run);

  Editor& editor_;
  std::shared_ptr<const std::vector<LateEvents>> late_;
  Pulse earliest_ = Pulse::max();
  std::function<void()> done_;
  Pending step_;
};

}  // namespace halvard::catalogue
