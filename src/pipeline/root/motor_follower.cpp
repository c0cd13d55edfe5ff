#include "pipeline/root/motor_follower.hpp"

namespace halvard::root {
namespace {

constexpr uint64_t kWindowsAfterRefusal = 50;

}  // namespace

std::optional<double> MotorFollower::new_position(const NamedMotor& one) {
  const Reading* newest = reading_of(one, frame_state_);
  if (newest == nullptr) return std::nullopt;
  const double reading = newest->value;
  const Pulse rested = rests_.since(one, *newest) + kRestingWindows * instrument_.window_pulses;
  const bool follows = frame_state_.counted_before(one.source) >= rested &&
                       frame_state_.published > ordered_at_[one.name] &&
                       !one.motor.stands_at(reading) && can_follow(one.motor, reading);
  return follows ? std::optional(reading) : std::nullopt;
}

void MotorFollower::advance() {
  std::map<std::string, double> positions;
  for (const NamedMotor& one : rests_.motors()) {
    if (const std::optional<double> position = new_position(one)) positions[one.name] = *position;
  }
  if (positions.empty()) return refusal_.clear();
  if (ordering_.waiting() || frame_state_.published <= quiet_until_) return;
  const auto note = [this, positions](const CommandReply& reply) {
    refusal_ = reply.error;
    if (!refusal_.empty()) {
      quiet_until_ = frame_state_.published + kWindowsAfterRefusal * instrument_.window_pulses;
      return;
    }
    for (const auto& [name, position] : positions) ordered_at_[name] = in_era(reply.era, reply.at);
    // Another motor may have come to rest meanwhile.
    ordering_ = env_.after({}, [this] { advance(); });
  };
  ordering_ = commands_.send({.kind = Command::Kind::kSetDescription,
                              .by = "motor",
                              .parts = with_motors_at({}, positions),
                              .follows_frames = true},
                             note);
}

void MotorFollower::add_to(Report& report) const {
  if (!refusal_.empty())
    report.problems.push_back("the geometry cannot follow its motors: " + refusal_);
}

}  // namespace halvard::root
