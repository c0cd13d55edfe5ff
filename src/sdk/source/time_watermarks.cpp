#include "sdk/source/time_watermarks.hpp"

#include <algorithm>

#include "base/find_pulse.hpp"
#include "runtime/durations.hpp"

namespace halvard::source {

Moment moment_at(const Env& env, Instant instant) {
  const ClockName clock = env.clock();
  const int64_t now_ns = env.now().time_since_epoch().count();
  const int64_t wall_ns = env.wall_ns();
  const int64_t steady_ns = std::min(instant.time_since_epoch().count(), now_ns);
  return {steady_ns, time_after(wall_ns, time_between(now_ns, steady_ns)), clock};
}

void TimeWatermarks::on_tick(const Tick& tick) {
  const Duration next_in(tick.next_in_ns);
  nudge_after(next_in > Duration{} ? next_in + outlet_.patience() : kNudgeInterval);
  const Instant at{Duration(tick.not_before_ns)};
  if (answering_.waiting() && answer_at_ <= at) return;
  answer_at_ = at;
  if (at <= env_.now()) return answer();
  answering_ = env_.after(std::min(at - env_.now(), kNudgeInterval), [this] { answer(); });
}

/// The clock is read first, so that nothing can slip in between the look and the moment.
std::optional<Moment> TimeWatermarks::watermark() const {
  const Moment now = moment_at(env_);
  return outlet_.has_backlog() ? std::nullopt : std::optional(now);
}

void TimeWatermarks::answer() {
  answering_.cancel();
  const std::optional<Moment> moment = watermark();
  if (moment && outlet_.unanswered() < kMaxFlightParcels) return outlet_.send(moment);
  answering_ = env_.after(kInputPoll, [this] { answer(); });
}

/// A source that follows timing may have nothing to send until a `Tick` comes, and so would never
/// notice that its ingest has stopped. When one is overdue it sends a watermark unasked.
void TimeWatermarks::nudge_after(Duration delay) {
  nudging_ = env_.after(delay, [this] {
    nudge_after(kNudgeInterval);
    if (outlet_.unanswered() == 0) outlet_.send(watermark());
  });
}

}  // namespace halvard::source
