#pragma once

#include <optional>
#include <string>

#include "adapters/nexus/recording.hpp"

namespace halvard::nexus {

/// Says what moves a detector's pixels during the run, if anything does.
std::optional<std::string> find_movement(const Recording& recording, const Node& detector);
/// The same for an export's monitor.
std::optional<std::string> find_monitor_movement(const Recording& recording,
                                                 const std::string& monitor);

struct MonitorPlace {
  double flight_path_m = 0;
  double beyond_sample_m = 0;
};
/// Nothing unless the file is an export that places the monitor.
std::optional<MonitorPlace> exported_monitor_place(const Recording& recording,
                                                   const std::string& monitor);

/// Tells if an export's description was changed during its run. A new DIFC or moderator distance
/// is a correction, and moves nothing.
void note_corrections(const Recording& recording, const Note& note);

}  // namespace halvard::nexus
