#include "gateway/courier.hpp"

#include <algorithm>

namespace halvard::gateway {
namespace {

constexpr Duration kTurn = 500us;

}  // namespace

void Courier::post(shell::RealEnv& env, std::function<void(Courier&)> step) {
  env.post([weak = weak_from_this(), step = std::move(step)] {
    if (const auto self = weak.lock()) step(*self);
  });
}

void Courier::send(std::function<void()> callback) {
  if (leaving_.empty()) post(from_, &Courier::cross);
  leaving_.push_back(std::move(callback));
}

void Courier::cross() {
  post(to_, [batch = std::exchange(leaving_, {})](Courier& self) mutable {
    const bool idle = self.arrived_.empty();
    std::ranges::move(batch, std::back_inserter(self.arrived_));
    if (idle) self.deliver();
  });
}

void Courier::deliver() {
  const Instant end = to_.now() + kTurn;
  do {
    const std::function<void()> callback = std::move(arrived_.front());
    arrived_.pop_front();
    callback();
  } while (!arrived_.empty() && to_.now() < end);
  if (!arrived_.empty()) post(to_, &Courier::deliver);
}

}  // namespace halvard::gateway
