#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace halvard::bench {

/// One whole measurement on this machine.
struct Trial {
  /// A facility file, or the name of an example.
  std::string config = "powder";
  std::string rate = "40M";
  /// The least and most events in a packet, unless the sources send `whole_pulses`.
  std::string packets = "1000,12000";
  bool whole_pulses = false;
  /// Measured, after the warm-up.
  uint32_t seconds = 30;
  uint32_t warm_up_seconds = 3;
  size_t viewers = 150;
  uint64_t seed = 7;
  /// With any, `halvard chaos` injects faults of these kinds.
  std::vector<std::string> faults;
  /// More options for `halvard chaos` and for `halvard generate`.
  std::map<std::string, std::string> chaos_options;
  std::vector<std::string> traffic;
};

struct Preset {
  std::string name;
  std::string summary;
  Trial trial;
  /// Whether it plays every instrument of the file, and not only the first.
  bool whole_facility = false;
};

const std::vector<Preset>& presets();

/// The file itself if there is one, or else the example of that name. Throws `Error`.
std::filesystem::path find_config(const std::string& config);

}  // namespace halvard::bench
