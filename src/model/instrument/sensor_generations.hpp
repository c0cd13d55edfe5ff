#pragma once

#include <memory>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// `revision` has just replaced the description `before`. Notes in it which sensors have
/// thereby ended and begun.
void note_sensor_changes(const Instrument& first, const Instrument& before, SensorStart change,
                         Revision& revision);

/// The revision without all that does not concern sensors.
Revision only_sensors(const Revision& revision);

/// The first description with a revision's sensors, their starts and the former ones.
Instrument with_sensors_of(const Instrument& first, const Revision& revision);

std::shared_ptr<const std::map<std::string, Sensor>> sensors_by_name(const SourceSpec& source);

}  // namespace halvard
