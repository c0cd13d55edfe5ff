#include "platform/loop.hpp"

namespace halvard::shell {
namespace {

/// A timer later than this shows that the process was not running.
constexpr Duration kOverdue = 2ms;
/// How long steady input may keep overdue timers waiting.
constexpr Duration kMaxCatchUp = 20ms;
constexpr Duration kMaxDelay = std::chrono::hours(24 * 365);

}  // namespace

Loop::~Loop() {
  drop_callbacks();
  poller.shut_down_asio();
  drop_callbacks();
}

void Loop::drop_callbacks() {
  // A callback may own something that adds another as it is destroyed.
  for (bool dropped = true; dropped;) {
    std::unique_lock lock(mutex_);
    const auto posted = std::exchange(posted_, {});
    lock.unlock();
    const auto taken = std::exchange(taken_, {});
    const auto timers = std::exchange(timers_, {});
    dropped = poller.drop_callbacks() || !posted.empty() || !taken.empty() || !timers.empty();
  }
}

void Loop::post(std::function<void()> callback) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(callback));
  if (!std::exchange(asleep_, false)) return;
  // The callback may end the loop's life as soon as the lock is free.
  const Poller::Bell bell = poller.bell();
  lock.unlock();
  bell.ring();
}

Pending Loop::after(Duration delay, std::function<void()> callback) {
  auto [handle, guarded] = Pending::guard(std::move(callback));
  if (delay <= Duration::zero()) {
    post(std::move(guarded));
    return std::move(handle);
  }
  if (timers_.size() >= sweep_at_size_) {
    std::vector<Timer> cancelled;
    for (auto timer = timers_.begin(); timer != timers_.end();) {
      const auto here = timer++;
      if (here->second.wanted.expired())
        cancelled.push_back(std::move(timers_.extract(here).mapped()));
    }
    sweep_at_size_ = 2 * timers_.size() + 64;
  }
  timers_.emplace(now() + std::min(delay, kMaxDelay), Timer{handle.watch(), std::move(guarded)});
  return std::move(handle);
}

void Loop::step() {
  if (poller.run_one()) return;
  if (!timers_.empty() && timers_.begin()->first <= released_) {
    return timers_.extract(timers_.begin()).mapped().callback();
  }
  if (!posts_run_) {
    posts_run_ = 0;
    taken_.clear();
    const std::scoped_lock lock(mutex_);
    taken_.swap(posted_);
  }
  if (*posts_run_ < taken_.size()) return std::exchange(taken_[(*posts_run_)++], nullptr)();
  begin_turn();
}

void Loop::begin_turn() {
  posts_run_.reset();
  const Instant due = first_wanted_timer();
  Duration limit = due == Instant::max() ? Duration::max() : due - now();
  std::unique_lock lock(mutex_);
  if (!posted_.empty() || catch_up_) limit = Duration::zero();
  asleep_ = limit > Duration::zero();
  lock.unlock();
  poller.wait(std::max(limit, Duration::zero()));
  lock.lock();
  asleep_ = false;
  lock.unlock();
  release_timers();
}

Instant Loop::first_wanted_timer() {
  while (!timers_.empty() && timers_.begin()->second.wanted.expired()) {
    timers_.extract(timers_.begin());
  }
  return timers_.empty() ? Instant::max() : timers_.begin()->first;
}

void Loop::release_timers() {
  const bool quiet = !std::exchange(had_input_, false) && !poller.has_ready();
  const Instant time = now();
  if (catch_up_) {
    if (!quiet && time < catch_up_->until) return;
    released_ = catch_up_->due;
    return catch_up_.reset();
  }
  if (timers_.empty() || time < timers_.begin()->first) return;
  const Duration late = time - timers_.begin()->first;
  if (late < kOverdue) {
    released_ = time;
  } else {
    catch_up_ = {time, time + std::min(late, kMaxCatchUp)};
  }
}

}  // namespace halvard::shell
