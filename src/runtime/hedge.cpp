#include "runtime/hedge.hpp"

#include <algorithm>
#include <utility>

#include "runtime/back_off.hpp"

namespace halvard {

bool HedgeBudget::spend(Instant now) {
  const double seconds = to_seconds(now - std::exchange(refilled_at_, now));
  tokens_ = std::min(tokens_ + seconds * kPerSecond, burst_);
  if (tokens_ < 1) return false;
  --tokens_;
  ++spent_;
  return true;
}

Hedge::Hedge(Env& env, Patience& usual, HedgeBudget& budget, Work work)
    : env_(env),
      usual_(usual),
      budget_(budget),
      work_(std::move(work)),
      began_at_(env.now()),
      first_wait_(usual.value()) {
  budget_.earn();
  wait();
}

void Hedge::finish() {
  // Bounded by the wait when it began, so that the work held up by one outage does not compound.
  if (deadline_.waiting()) usual_.observe(std::min(env_.now() - began_at_, 2 * first_wait_));
  deadline_.cancel();
}

void Hedge::wait() {
  deadline_ =
      env_.after(doubled(usual_.value(), duplicates_, usual_.most()), [this, since = env_.now()] {
        const bool allowed =
            !(work_.moved_since && work_.moved_since(since)) &&
            ((work_.unattended && work_.unattended()) || budget_.spend(env_.now()));
        if (allowed) ++duplicates_;
        wait();
        if (allowed) work_.ask_another();
      });
}

}  // namespace halvard
