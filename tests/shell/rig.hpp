#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "platform/real_env.hpp"

namespace halvard::shell {

/// Only a hang takes this long.
inline constexpr Duration kTestPatience = 60s;

/// A scratch directory with credentials, and routes to one listener, `server`.
class Rig {
 public:
  explicit Rig(bool tls = false);
  ~Rig();
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;

  std::filesystem::path directory;
  Route route;
  Network network;
};

/// Runs the loops in turn, on this thread, until `done` holds. Returns false if it never does.
[[nodiscard]] bool run_all(const std::vector<RealEnv*>& envs, const std::function<bool()>& done);

/// Three real etcd members on Unix sockets. The constructor returns once they have a leader.
class EtcdTrio {
 public:
  EtcdTrio();
  ~EtcdTrio();
  EtcdTrio(const EtcdTrio&) = delete;
  EtcdTrio& operator=(const EtcdTrio&) = delete;

  const Network& network() const { return rig_.network; }
  /// Waits for one. No member may be paused.
  size_t leader() const;
  void signal(size_t member, int signal) const;
  /// What all three have logged.
  std::string log() const;

 private:
  Rig rig_;
  std::vector<int> pids_;
};

}  // namespace halvard::shell
