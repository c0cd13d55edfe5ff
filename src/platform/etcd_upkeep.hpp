#pragma once

#include <nlohmann/json_fwd.hpp>

#include <functional>
#include <memory>
#include <vector>

#include "platform/real_env.hpp"

namespace halvard::shell {

/// What a member's answer to `maintenance/status` says: its leader, its size and any alarm.
Report etcd_report(const nlohmann::json& status);

/// Keeps some etcd members small, one at a time. etcd compacts its history by itself, but never
/// gives the space back, and once it has raised NOSPACE it refuses every write until told
/// otherwise.
class EtcdUpkeep {
 public:
  /// `members` is asked for their indices before each round.
  EtcdUpkeep(RealEnv& env, std::function<std::vector<size_t>()> members, Duration pause = 10s);

 private:
  using Then = std::function<void(const nlohmann::json& reply)>;

  void check_next();
  void shrink(const nlohmann::json& status);
  void lift_alarms();
  /// If the call fails, the member's turn ends, and its next one begins with the first step.
  void call(std::string_view path, const nlohmann::json& request, Then then);

  RealEnv& env_;
  std::function<std::vector<size_t>()> members_;
  Duration pause_;
  std::vector<size_t> due_;
  size_t member_ = 0;
  Pending step_;
};

}  // namespace halvard::shell
