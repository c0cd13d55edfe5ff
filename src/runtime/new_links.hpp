#pragma once

#include <functional>
#include <map>
#include <memory>

#include "runtime/env.hpp"

namespace halvard {

/// Accepts a process's links, and holds each until its first message says what it is for.
class NewLinks {
 public:
  /// Past this many, the longest-waiting link is closed.
  static constexpr size_t kMaxWaiting = 1024;

  using Admit = std::function<void(std::unique_ptr<Link>, const Message& first)>;

  NewLinks(Env& env, Admit admit) : admit_(std::move(admit)) {
    env.listen([this](std::unique_ptr<Link> link) { hold(std::move(link)); });
  }

 private:
  void hold(std::unique_ptr<Link> link) {
    if (waiting_.size() >= kMaxWaiting) waiting_.erase(waiting_.begin());
    const uint64_t id = next_id_++;
    link->on_close = [this, id](const std::string& /*reason*/) { waiting_.erase(id); };
    link->on_message = [this, id](const Message& first) {
      admit_(std::move(waiting_.extract(id).mapped()), first);
    };
    waiting_[id] = std::move(link);
  }

  Admit admit_;
  std::map<uint64_t, std::unique_ptr<Link>> waiting_;
  uint64_t next_id_ = 0;
};

}  // namespace halvard
