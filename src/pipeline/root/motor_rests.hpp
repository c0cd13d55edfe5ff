#pragma once

#include "model/instrument/motors.hpp"
#include "pipeline/frames/frame_state.hpp"

namespace halvard::root {

/// Since when each motor's readings have kept within its tolerance. Every root keeps this from each
/// saved commit, so that it outlasts a change of the leader.
class MotorRests {
 public:
  /// The references outlive it.
  MotorRests(const Instrument& instrument, const FrameState& saved)
      : instrument_(instrument), saved_(saved) {}

  /// Call it after each commit.
  void advance();
  const std::vector<NamedMotor>& motors() const { return motors_; }
  Pulse since(const NamedMotor& one, const Reading& newest) const;

 private:
  const Instrument& instrument_;
  const FrameState& saved_;
  /// Those of this version of the description.
  std::optional<uint64_t> described_;
  std::vector<NamedMotor> motors_;
  /// The reading that began each one's rest.
  std::map<std::string, Reading> firsts_;
};

/// Null while it has no value.
const Reading* reading_of(const NamedMotor& one, const FrameState& frame_state);

}  // namespace halvard::root
