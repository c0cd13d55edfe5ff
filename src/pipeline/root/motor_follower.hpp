#pragma once

#include "model/instrument/motors.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/root/motor_rests.hpp"
#include "runtime/role.hpp"

namespace halvard::root {

/// Orders the description to where each motor has come to rest. No count depends on when it does:
/// each frame says for itself whether its geometry lagged.
class MotorFollower {
 public:
  /// A motor is at rest once its readings have kept within its tolerance for this many windows.
  static constexpr uint64_t kRestingWindows = 2;

  /// The references outlive it.
  MotorFollower(Env& env, const Instrument& instrument, const FrameState& frame_state,
                const MotorRests& rests, CommandClient& commands)
      : env_(env),
        instrument_(instrument),
        frame_state_(frame_state),
        rests_(rests),
        commands_(commands) {}

  /// Call it whenever the frame state has changed.
  void advance();
  void add_to(Report& report) const;

 private:
  /// Nothing while it moves, has no value, or is where the description has it.
  std::optional<double> new_position(const NamedMotor& one);

  Env& env_;
  const Instrument& instrument_;
  const FrameState& frame_state_;
  const MotorRests& rests_;
  CommandClient& commands_;
  /// Where each one's last change takes effect. Until then, frames have the one before.
  std::map<std::string, Pulse> ordered_at_;
  Pending ordering_;
  /// After a refusal, it orders nothing until frames have passed this pulse.
  Pulse quiet_until_;
  std::string refusal_;
};

}  // namespace halvard::root
