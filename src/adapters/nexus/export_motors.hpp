#pragma once

#include <map>
#include <string>
#include <vector>

#include "adapters/nexus/export.hpp"
#include "model/instrument/motors.hpp"
#include "serve/offline/run_readings.hpp"

namespace halvard::nexus {

/// Where a run's motors were by their own readings, which the description may have lagged. Each
/// reading counts as the description of its pulse says.
class MotorLogs {
 public:
  /// The values of something that is driven, in the description's unit.
  struct Track {
    struct Step {
      Pulse pulse;
      /// These two are NaN while there is no reading.
      double reading = 0;
      double value = 0;
      double tolerance = 0;
    };
    std::vector<Step> steps;

    /// The first that has a value, or else null.
    const Step* first() const;
    bool has_gaps() const;
    bool leaves(double value) const;
  };

  /// Puts `instrument` where they were at the run's start. `history` and `run` must outlive it.
  MotorLogs(offline::History& history, const offline::Run& run, Instrument& instrument);

  /// Writes how the bank moved from there, and returns what its place depends on.
  std::string write_moves(const Node& transformations, const Bank& bank) const;
  /// The description of the run's period of that number, with each motor where it was at its start.
  Instrument at_start_of(size_t period, Instrument instrument) const;
  /// Writes how the band, energy and goniometer moved from there.
  void write_beam_moves(const Node& group, size_t period, const Instrument& at_start) const;
  /// Writes which of those that bear on flights stood still just before the run.
  void write_steady(const Node& group) const;

 private:
  /// A period, with its description's motors.
  struct Stretch {
    PulseRange pulses;
    std::vector<NamedMotor> motors;
  };

  Track track_of(const NamedMotor& named, PulseRange pulses) const;
  Track track_of(const Bank& bank, Motor::Drives drives) const;
  /// A recorded position that is as good as this reading, or else the reading.
  double position_for(const std::string& name, size_t period, double reading) const;
  Node write_log(const Node& parent, Motor::Drives drives, const Track& track) const;

  const Instrument& first_;
  const offline::Run& run_;
  std::vector<Stretch> stretches_;
  std::map<std::string, std::vector<offline::SensorPoint>> points_;
  std::vector<std::string> steady_;
};

}  // namespace halvard::nexus
