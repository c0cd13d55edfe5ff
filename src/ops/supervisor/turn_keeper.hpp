#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "cluster/healing/healer.hpp"
#include "ops/supervisor/handover.hpp"
#include "ops/supervisor/supervisor_order.hpp"
#include "ops/supervisor/turn_messages.hpp"
#include "ops/supervisor/up.hpp"

namespace halvard::cluster {

/// A host's part in upgrades and reboots, for `halvard up`.
class TurnKeeper {
 public:
  /// `apply` is called when `stands_down` has changed. The references outlive it.
  TurnKeeper(shell::RealEnv& env, const UpOptions& options, const Cluster& cluster, Healer& healer,
             std::function<void()> apply);

  /// Returns false if the order is of another kind. Throws `Error`.
  bool obey(const SupervisorOrder& order);
  /// For each time that the facility file has been put in force.
  void note_facility_file();

  /// While this holds, no process is to be started.
  bool stands_down() const { return handover_.has_value(); }
  void add_to(Report& report) const;

 private:
  ProgramReport describe_program(bool trying) const;
  bool is_outdated() const;
  void require_fit_to_restart() const;
  TurnReply take_notice(const TurnNotice& notice);
  void upgrade();
  void resume();

  shell::RealEnv& env_;
  const UpOptions& options_;
  const Cluster& cluster_;
  Healer& healer_;
  std::function<void()> apply_;
  uint64_t start_ = env_.random();
  /// The checksums of the facility file and of its pixel tables.
  std::map<std::filesystem::path, uint64_t> files_in_force_;
  /// The command that is taking the hosts in turn, while `claim_` waits.
  uint64_t command_ = 0;
  Pending claim_;
  std::optional<Handover> handover_;
  Pending step_;
};

}  // namespace halvard::cluster
