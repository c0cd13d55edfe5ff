#pragma once

#include <map>
#include <memory>

#include "compute/fold/folder.hpp"
#include "model/instrument/motors.hpp"

namespace halvard::reduction {

/// What a frame tells of one of its `sensed_pulses`, beyond its window.
struct PulseNote {
  /// Whether the filter leaves it out.
  bool fails = false;
  /// The value on the histogram's axis of a sensor.
  std::optional<double> sensor;
  /// The readings of the motors that the window's geometry lagged, and of the sensors that the
  /// order describes anew.
  std::map<std::string, double> motors;
  /// Whether `sensor` has just come into its bin.
  bool enters = false;
  MSGPACK_DEFINE(fails, sensor, motors, enters)
};

/// `noted` is the pulse that the note is of. Returns false for a mark that the filter leaves out.
bool apply_note(const PulseNote& note, Pulse noted, PulseBlocks& pulse);

/// Only of the pulses that have anything to note.
using PulseNotes = std::map<Pulse, PulseNote>;

/// Gives each pulse the geometry of its motors' own readings.
class MotorPlacer {
 public:
  /// The first description. It outlives this.
  explicit MotorPlacer(const Instrument& first) : first_(first) {}

  /// `settings` have one histogram. Throws `Error` if the pulse counts, and a motor that the
  /// histogram depends on has no position in it.
  std::shared_ptr<const Settings> place(std::shared_ptr<const Settings> settings, Pulse pulse,
                                        const PulseNote& note);

 private:
  const Instrument& first_;
  /// By version of the settings, the motors that the histogram depends on.
  std::map<uint64_t, std::vector<NamedMotor>> motors_;
  std::shared_ptr<const Settings> last_;
};

}  // namespace halvard::reduction
