#pragma once

#include "pipeline/frames/frame_state.hpp"

namespace halvard::root {

/// What an entry of the timing stream, which made the description `now`, did to the sensors. If
/// none of the changes `planned` before it was due, it was itself the order, and dates their ends.
std::vector<SensorChange> dated_sensor_changes(const Instrument& first, const Revision& before,
                                               const std::vector<PlannedChange>& planned,
                                               const Revision& now, Pulse closed,
                                               int64_t received_ns);

/// While timing stands, readings from before an edit have its pulse or a later one, so only the
/// time of the order tells them apart. 8c0f843 did not record that in the settings. This finds it
/// for the edits that no published window has had yet.
class UndatedEdits {
 public:
  /// The instrument outlives it. `published` is the description of the newest published window.
  UndatedEdits(const Instrument& first, const Revision& published)
      : first_(&first), revision_{.version = published.version, .parts = published.parts} {}

  /// Takes each record of the timing stream, from the one with that window on.
  void take(const Record& record);
  /// The changes that come just before the window which begins here.
  std::vector<SensorChange> take_at(Pulse begin);

 private:
  const Instrument* first_;
  Revision revision_;
  std::vector<PlannedChange> planned_;
  std::vector<SensorChange> changes_;
};

}  // namespace halvard::root
