#pragma once

#include "runtime/durations.hpp"
#include "storage/log/client.hpp"

namespace halvard::log {

/// Keeps a roster up to date while hosts come and go. `roster` outlives it.
class RosterWatch {
 public:
  RosterWatch(
      Env& env, Roster& roster, std::function<void()> on_change = [] {})
      : env_(env), roster_(roster), on_change_(std::move(on_change)) {
    if (roster_.newer) wait();
  }
  RosterWatch(const RosterWatch&) = delete;
  RosterWatch& operator=(const RosterWatch&) = delete;

 private:
  void wait() {
    next_ = env_.after(2 * kTick, [this] {
      wait();
      std::optional<Roster> newer = roster_.newer();
      if (!newer) return;
      roster_ = std::move(*newer);
      on_change_();
    });
  }

  Env& env_;
  Roster& roster_;
  std::function<void()> on_change_;
  Pending next_;
};

}  // namespace halvard::log
