#pragma once

#include "formats/frame_commit.hpp"

namespace halvard::root {

/// Adds one source's sensors up over the good pulses of one window.
class WindowSums {
 public:
  /// Both outlive it.
  WindowSums(const Window& window, const Gates& gates) : window_(window), gates_(gates) {}

  /// The reading was in force for these pulses. With none, it was replaced within the first.
  void add(const Sensor& sensor, const Reading& reading, PulseRange pulses);
  void add_rivals(const std::string& sensor, const Rivals& rivals);
  SensorSums finish(const std::map<std::string, Sensor>& sensors);

 private:
  const Window& window_;
  const Gates& gates_;
  SensorSums sums_;
  /// By the sensor of a gate.
  std::map<std::string, PulseRanges> in_range_;
  std::map<std::string, PulseRanges> out_of_range_;
};

}  // namespace halvard::root
