#include "platform/loop.hpp"

#include <boost/asio/post.hpp>

namespace halvard::shell {
namespace {

/// A timer later than this shows that the process was not running.
constexpr Duration kOverdue = 2ms;
/// How long steady input may keep overdue timers waiting.
constexpr Duration kMaxCatchUp = 20ms;
constexpr Duration kMaxDelay = std::chrono::hours(24 * 365);

}  // namespace

Loop::~Loop() {
  // A timer's callback may own something that sets a timer as it is destroyed.
  while (!timers_.empty()) std::exchange(timers_, {}).clear();
}

void Loop::post(std::function<void()> callback) {
  boost::asio::post(io_, std::move(callback));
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
  const Instant due = now() + std::min(delay, kMaxDelay);
  timers_.emplace(due, Timer{handle.watch(), std::move(guarded)});
  if (due < armed_for_) arm();
  return std::move(handle);
}

void Loop::skip_cancelled() {
  if (armed_for_ == Instant::min() || timers_.empty()) return;
  if (timers_.begin()->second.wanted.expired()) arm();
}

void Loop::arm() {
  armed_for_ = Instant::min();
  while (!timers_.empty() && timers_.begin()->second.wanted.expired()) {
    timers_.extract(timers_.begin());
  }
  armed_for_ = timers_.empty() ? Instant::max() : timers_.begin()->first;
  if (timers_.empty()) return;
  alarm_.expires_at(armed_for_);
  alarm_.async_wait([this](const boost::system::error_code& cancelled) {
    const Instant time = now();
    if (cancelled || armed_for_ == Instant::min() || time < armed_for_) return;
    const Duration late = time - std::exchange(armed_for_, Instant::min());
    if (late < kOverdue) return fire(time);
    let_input_in(time, time + std::min(late, kMaxCatchUp));
  });
}

void Loop::let_input_in(Instant due, Instant until) {
  // Asio polls between the two posts, and runs what it found before the second.
  post([=, this, seen = inputs_] {
    post([=, this] {
      if (inputs_ == seen || now() >= until) return fire(due);
      let_input_in(due, until);
    });
  });
}

void Loop::fire(Instant due) {
  try {
    while (!timers_.empty() && timers_.begin()->first <= due) {
      timers_.extract(timers_.begin()).mapped().callback();
    }
  } catch (...) {
    arm();
    throw;
  }
  arm();
}

}  // namespace halvard::shell
