#pragma once

// What a viewer is told when frames stop or stay partial: the cause, and whether data is safe.

#include <optional>
#include <string>
#include <vector>

#include "cluster/state/survey.hpp"

namespace halvard::gateway {

/// What the frame stream itself shows.
struct Symptoms {
  /// Whether the newest frame only said that the timing system is late.
  bool pulses_overdue = false;
  /// The sources and workers that windows have long been waiting for.
  std::vector<std::string> missing;
};

std::string explain_overdue_pulses();
/// Frames name the workers whose counts they lack, though a merger may be what holds those up.
std::string explain_missing(const std::vector<std::string>& missing,
                            const std::vector<std::string>& silent_mergers);
std::vector<std::string> silent_mergers(const cluster::Survey& survey);

/// Why no new window is published, going by the log nodes and the instrument's ingests and roots.
/// One fault troubles every process after it, so only the first on the data's path is named.
/// Nothing if the instrument is merely idle.
std::optional<std::string> explain_stall(const cluster::Survey& survey, const Symptoms& symptoms);

}  // namespace halvard::gateway
