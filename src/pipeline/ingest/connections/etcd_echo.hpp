#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "runtime/env.hpp"

namespace halvard::ingest {

/// Shows that etcd has a quorum, which taking a stream over needs. It makes one read at a time.
class EtcdEcho {
 public:
  EtcdEcho(Env& env, std::string key) : env_(env), key_(std::move(key)) {}

  /// Calls `done` at once if a read has just succeeded. Otherwise it does so when the next one
  /// succeeds, and never if that fails.
  void ask(std::function<void()> done);

 private:
  Env& env_;
  std::string key_;
  std::optional<Instant> answered_at_;
  std::deque<std::function<void()>> questions_;
  Pending read_;
};

}  // namespace halvard::ingest
