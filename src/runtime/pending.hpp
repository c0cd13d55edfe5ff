#pragma once

#include <functional>
#include <memory>
#include <utility>

namespace halvard {

/// Owns a callback that is still to come. Dropping or replacing it cancels the callback, so an
/// object that keeps its `Pending`s as members may capture `this` in them.
class [[nodiscard]] Pending {
 public:
  Pending() = default;

  /// Returns a handle, and a function that calls `callback` once if the handle still lives.
  template <class... Args>
  static std::pair<Pending, std::function<void(Args...)>> guard(
      std::function<void(Args...)> callback) {
    auto waiting = std::make_shared<bool>(true);
    Pending handle;
    handle.waiting_ = waiting;
    return {std::move(handle),
            [weak = std::weak_ptr(waiting), callback = std::move(callback)](Args... args) {
              const auto alive = weak.lock();
              if (alive && std::exchange(*alive, false)) callback(std::forward<Args>(args)...);
            }};
  }

  Pending(Pending&&) noexcept = default;
  Pending& operator=(Pending&&) noexcept = default;
  Pending(const Pending&) = delete;
  Pending& operator=(const Pending&) = delete;
  ~Pending() = default;

  /// True until the callback starts or is cancelled.
  bool waiting() const { return waiting_ && *waiting_; }
  void cancel() { waiting_.reset(); }
  /// Expires on cancelling, so that a timer queue need not wake up for a cancelled callback.
  std::weak_ptr<const void> watch() const { return waiting_; }

 private:
  std::shared_ptr<bool> waiting_;
};

}  // namespace halvard
