#pragma once

#include <cstdint>
#include <functional>

#include "platform/poller.hpp"

namespace halvard::shell {

/// Calls back on the poller's thread when a signal has come, in place of its usual effect. Every
/// watch of a signal hears of it, and the usual effect returns when the last one ends.
class SignalWatch {
 public:
  SignalWatch(Poller& poller, int signal, std::function<void()> callback);
  ~SignalWatch();
  SignalWatch(const SignalWatch&) = delete;
  SignalWatch& operator=(const SignalWatch&) = delete;

 private:
  void await();

  int signal_;
  std::function<void()> callback_;
  uint64_t heard_;
  Poller::Watch watch_;
};

}  // namespace halvard::shell
