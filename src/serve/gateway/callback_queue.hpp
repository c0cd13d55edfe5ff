#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "platform/real_env.hpp"

namespace halvard::gateway {

/// Carries callbacks, in order, from one thread's loop to another's. They cross in batches, to wake
/// the other thread seldom, and run in short turns, so that thousands of them hold up no socket.
/// Those still under way when it is destroyed are dropped. Its users bound how many there are.
class CallbackQueue : public std::enable_shared_from_this<CallbackQueue> {
 public:
  CallbackQueue(shell::RealEnv& from, shell::RealEnv& to) : from_(from), to_(to) {}

  /// Only on the thread of `from`.
  void send(std::function<void()> callback);

 private:
  void post(shell::RealEnv& env, std::function<void(CallbackQueue&)> step);
  void cross();
  void deliver();

  shell::RealEnv& from_;
  shell::RealEnv& to_;
  /// Each belongs to one thread.
  std::vector<std::function<void()>> leaving_;
  std::deque<std::function<void()>> arrived_;
};

}  // namespace halvard::gateway
