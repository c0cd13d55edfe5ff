#pragma once

#include <functional>
#include <map>
#include <memory>
#include <thread>

#include "cluster/cluster.hpp"
#include "gateway/courier.hpp"
#include "shell/real_env.hpp"

namespace halvard::gateway {

/// An event loop of low priority beside the one that serves viewers, for work that must not delay
/// a summary. It is used, and calls back, on the thread of `home`.
class SideThread {
 public:
  /// Keeps some work going until it is dropped.
  using Handle = std::shared_ptr<void>;

  /// `set_up` runs first on the new thread, and what it returns ends last there.
  SideThread(shell::RealEnv& home, const cluster::Cluster& cluster,
             std::function<Handle(shell::RealEnv&)> set_up);
  ~SideThread();
  SideThread(const SideThread&) = delete;
  SideThread& operator=(const SideThread&) = delete;

  /// Runs `start` on the side thread, and brings what it passes to its argument back to `done`.
  /// Dropping the result, which must go before this object, cancels both.
  template <class Result>
  Handle call(std::function<Handle(std::function<void(Result)>)> start,
              std::function<void(Result)> done) {
    // Only the handle owns `done`, so that what it captures is never destroyed on the side thread.
    const auto owned = std::make_shared<std::function<void(Result)>>(std::move(done));
    return begin(owned, [this, start = std::move(start), weak = std::weak_ptr(owned)] {
      return start([this, weak](Result result) {
        tell([weak, result = std::move(result)]() mutable {
          const auto waiting = weak.lock();
          if (waiting && *waiting) std::exchange(*waiting, nullptr)(std::move(result));
        });
      });
    });
  }

  /// For the side thread: runs `callback` at home, unless this object has gone by then.
  void tell(std::function<void()> callback) { homeward_->send(std::move(callback)); }

 private:
  Handle begin(Handle owned, std::function<Handle()> start);

  uint64_t calls_ = 0;
  shell::RealEnv env_;
  std::shared_ptr<Courier> outward_;
  std::shared_ptr<Courier> homeward_;
  /// Only for the side thread.
  std::map<uint64_t, Handle> running_;
  std::thread thread_;
};

}  // namespace halvard::gateway
