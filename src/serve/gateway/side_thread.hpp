#pragma once

#include <functional>
#include <map>
#include <memory>
#include <thread>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"
#include "serve/gateway/callback_queue.hpp"

namespace halvard::gateway {

/// An event loop beside that of `home`, on whose thread it is used and calls back.
class SideThread {
 public:
  /// Keeps some work going until it is dropped.
  using Handle = std::shared_ptr<void>;

  /// On a busy machine, what is `kBackground` gives way to the path of the frames.
  enum class Priority : uint8_t { kLive, kBackground };

  /// `set_up` runs first on the new thread, and what it returns ends last there. With an
  /// `instrument`, peers refuse its links if they have another description of it.
  SideThread(shell::RealEnv& home, const cluster::Cluster& cluster, Priority priority,
             std::function<Handle(shell::RealEnv&)> set_up, std::string_view instrument = {});
  ~SideThread();
  SideThread(const SideThread&) = delete;
  SideThread& operator=(const SideThread&) = delete;

  /// Runs `start` on the side thread, and brings what it passes to its argument back to `done`.
  /// Dropping the result, which must go before this object, cancels both.
  template <class Result>
  Handle call(std::function<Handle(std::function<void(Result)>)> start,
              std::function<void(Result)> done) {
    // Only the handle owns `done`, so that what it captures is never destroyed on the side thread.
    auto owned = std::make_shared<std::function<void(Result)>>(std::move(done));
    const uint64_t id = ++calls_;
    const auto finish = [this, id, weak = std::weak_ptr(owned)](Result result) {
      env_.post([this, id] { running_.erase(id); });
      tell([weak, result = std::move(result)]() mutable {
        const auto waiting = weak.lock();
        if (waiting && *waiting) std::exchange(*waiting, nullptr)(std::move(result));
      });
    };
    send([this, id, start = std::move(start), finish] { running_[id] = start(finish); });
    return {this, [this, id, owned = std::move(owned)](void* /*self*/) mutable {
              if (*std::exchange(owned, nullptr)) send([this, id] { running_.erase(id); });
            }};
  }

  /// Runs `callback` on the side thread, unless this object has gone by then.
  void send(std::function<void()> callback) { outward_->send(std::move(callback)); }
  /// For the side thread: runs `callback` at home, unless this object has gone by then.
  void tell(std::function<void()> callback) { homeward_->send(std::move(callback)); }

 private:
  uint64_t calls_ = 0;
  shell::RealEnv env_;
  std::shared_ptr<CallbackQueue> outward_;
  std::shared_ptr<CallbackQueue> homeward_;
  /// Only for the side thread.
  std::map<uint64_t, Handle> running_;
  std::thread thread_;
};

}  // namespace halvard::gateway
