#include "pipeline/root/motor_follower.hpp"

#include "model/instrument/sensor_generations.hpp"

namespace halvard::root {
namespace {

constexpr uint64_t kWindowsAfterRefusal = 50;

}  // namespace

std::optional<double> MotorFollower::new_position(const NamedMotor& one) {
  if (one.source >= frame_state_.readings.size()) return std::nullopt;
  const auto last = frame_state_.readings[one.source].find(one.name);
  if (last == frame_state_.readings[one.source].end() || !last->second.valid) return std::nullopt;
  const double reading = last->second.value;
  const Pulse now = frame_state_.counted_before(one.source);
  Rest& rest = rests_[one.name];
  if (!(std::abs(reading - rest.reading) <= one.motor.tolerance))
    rest = {reading, last->second.pulse, rest.ordered_at};
  const bool follows = now >= rest.since + kRestingWindows * instrument_.window_pulses &&
                       frame_state_.published > rest.ordered_at && !one.motor.stands_at(reading) &&
                       can_follow(one.motor, reading);
  return follows ? std::optional(reading) : std::nullopt;
}

void MotorFollower::advance() {
  const Revision& revision = frame_state_.settings.revision;
  if (std::exchange(described_, revision.version) != revision.version)
    motors_ = motors_in(with_sensors_of(instrument_, revision));
  std::map<std::string, double> positions;
  for (const NamedMotor& one : motors_) {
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
    for (const auto& [name, position] : positions)
      rests_[name].ordered_at = in_era(reply.era, reply.at);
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
