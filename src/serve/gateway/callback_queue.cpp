#include "serve/gateway/callback_queue.hpp"

#include <algorithm>

namespace halvard::gateway {
namespace {

constexpr Duration kTurn = 500us;

}  // namespace

void CallbackQueue::post(shell::RealEnv& env, std::function<void(CallbackQueue&)> step) {
  env.post([weak = weak_from_this(), step = std::move(step)] {
    if (const auto self = weak.lock()) step(*self);
  });
}

void CallbackQueue::send(std::function<void()> callback) {
  if (leaving_.empty()) post(from_, &CallbackQueue::cross);
  leaving_.push_back(std::move(callback));
}

void CallbackQueue::cross() {
  post(to_, [batch = std::exchange(leaving_, {})](CallbackQueue& self) mutable {
    const bool idle = self.arrived_.empty();
    std::ranges::move(batch, std::back_inserter(self.arrived_));
    if (idle) self.deliver();
  });
}

void CallbackQueue::deliver() {
  const Instant end = to_.now() + kTurn;
  do {
    const std::function<void()> callback = std::move(arrived_.front());
    arrived_.pop_front();
    callback();
  } while (!arrived_.empty() && to_.now() < end);
  if (!arrived_.empty()) post(to_, &CallbackQueue::deliver);
}

}  // namespace halvard::gateway
