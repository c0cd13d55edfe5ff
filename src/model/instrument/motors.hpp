#pragma once

// Geometry that follows a motor. The part `position/SENSOR` of a description records the reading
// that the geometry stands at, and what the motor drives is set from that.

#include <map>

#include "model/instrument/instrument.hpp"

namespace halvard {

class StrictTable;

/// Nothing if the sensor with these keys drives nothing.
std::optional<Motor> load_motor(const StrictTable& keys);
/// Sets what each motor drives, from `motor_positions`. Doing so again changes nothing.
void apply_motors(Instrument& instrument);
/// What the description lacks for its motors to drive, if anything.
[[nodiscard]] std::optional<std::string> check_motors(const Instrument& instrument);
/// Why a change would have no effect, if it sets what a motor drives to where that does not stand.
/// `given` has the parts that it names.
[[nodiscard]] std::optional<std::string> check_undriven(const Instrument& first,
                                                        const Parts& before, const Parts& after,
                                                        const Parts& given);
/// What a motor drives goes on following it in a reduction, whose `trial` parts must leave that
/// out. This is why they may not be used with a run that had the parts `own`, if they state it.
[[nodiscard]] std::optional<std::string> check_trial(const Instrument& first, const Parts& own,
                                                     const Parts& trial);
/// The trial parts, with the description's own values for what they leave to motors.
Parts with_driven_values(const Instrument& first, const Parts& own, Parts trial);
/// The same with zeros, for checking their other keys while the run's motors are not known.
Parts with_any_driven_values(Parts trial);

struct NamedMotor {
  std::string name;
  SourceIndex source = 0;
  Motor motor;
};

/// In order of their sensors' names.
std::vector<NamedMotor> motors_in(const Instrument& instrument);
/// The names of those that the histogram's bins depend on, in order.
std::vector<std::string> motors_of(const Instrument& instrument, const HistogramSpec& spec);
/// The same for a reduction. It has no need to spare an image the wait for the motors that decide
/// which pulse made an event.
std::vector<std::string> motors_of_reduction(const Instrument& instrument, HistogramSpec spec);
/// As `drives` spells it.
std::string_view driven_name(Motor::Drives drives);
/// The description's, whatever a sensor's is.
std::string_view driven_unit(Motor::Drives drives);
bool moves(const Motor& motor, const Bank& bank);
/// Whether any geometry goes with this reading.
bool can_follow(const Motor& motor, double reading);

/// The parts of the description in which these motors stand at these readings.
Parts with_motors_at(Parts parts, const std::map<std::string, double>& readings);

}  // namespace halvard
