#include "pipeline/root/motor_rests.hpp"

#include <cmath>

#include "model/instrument/sensor_generations.hpp"

namespace halvard::root {

const Reading* reading_of(const NamedMotor& one, const FrameState& frame_state) {
  if (one.source >= frame_state.readings.size()) return nullptr;
  const auto& readings = frame_state.readings[one.source];
  const auto last = readings.find(one.name);
  return last == readings.end() || !last->second.valid ? nullptr : &last->second;
}

void MotorRests::advance() {
  const Revision& revision = saved_.settings.revision;
  if (std::exchange(described_, revision.version) != revision.version)
    motors_ = motors_in(with_sensors_of(instrument_, revision));
  for (const NamedMotor& one : motors_) {
    const Reading* newest = reading_of(one, saved_);
    if (newest != nullptr && since(one, *newest) == newest->pulse) firsts_[one.name] = *newest;
  }
}

Pulse MotorRests::since(const NamedMotor& one, const Reading& newest) const {
  const auto first = firsts_.find(one.name);
  const bool rests =
      first != firsts_.end() && std::abs(newest.value - first->second.value) <= one.motor.tolerance;
  return rests ? first->second.pulse : newest.pulse;
}

}  // namespace halvard::root
