#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/time.hpp"
#include "storage/store/disk_store.hpp"

namespace halvard::store {

/// Stands in for a process's event loop.
class Mailbox {
 public:
  Post post() {
    return [this](std::function<void()> action) {
      const std::lock_guard lock(mutex_);
      actions_.push_back(std::move(action));
      arrived_.notify_one();
    };
  }

  /// Returns whether `done` came true within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit = 60s) {
    const Instant end = std::chrono::steady_clock::now() + limit;
    while (!done()) {
      const Instant now = std::chrono::steady_clock::now();
      if (now >= end) return false;
      std::unique_lock lock(mutex_);
      if (!arrived_.wait_until(lock, std::min(end, now + 20ms),
                               [this] { return !actions_.empty(); }))
        continue;
      const std::function<void()> action = std::move(actions_.front());
      actions_.pop_front();
      lock.unlock();
      action();
    }
    return true;
  }

 private:
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<std::function<void()>> actions_;
};

}  // namespace halvard::store
