#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace halvard::nexus {

/// What settles a file that is ambiguous. Each is empty unless the user gave it.
struct ReadOptions {
  std::filesystem::path file;
  std::string entry;
  /// Of `event_time_offset`, and of `event_time_zero`. They override the file's.
  std::string time_unit;
  std::string pulse_time_unit;
  /// Of the logs' times that state none.
  std::string log_time_unit;
  /// Of the times that state none, as in `-05:00`.
  std::string time_zone;
  /// It overrides the file's.
  std::string charge_unit;
  std::filesystem::path spectrum_map;
  /// The paths, or their ends, of the only groups whose events are a detector's.
  std::vector<std::string> events;
  /// The one period whose pulses count.
  std::optional<int64_t> period;
};

}  // namespace halvard::nexus
