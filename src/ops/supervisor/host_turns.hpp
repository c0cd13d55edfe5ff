#pragma once

// The commands that take a running cluster's hosts in turn. Each runs `env` until it is done, or
// throws `Error` and leaves the remaining hosts as they are. Only one runs at a time.

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "ops/supervisor/turn_messages.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

struct TurnOptions {
  /// For each turn, and each wait for a clean status.
  Duration limit = 900s;
  /// As for `why_unclean`.
  std::vector<std::string> despite;
  /// Gets a line for each step, and for each new reason to wait.
  std::function<void(const std::string&)> say;
};

/// By host, for those that answer.
std::map<std::string, ProgramReport> ask_programs(shell::RealEnv& env,
                                                  const std::vector<std::string>& hosts);

/// Puts each host's installed program to work, one process at a time on each host.
void upgrade_hosts(shell::RealEnv& env, const Cluster& cluster, const TurnOptions& options);

/// Has each host hand its work over, runs the shell's `command` with the host's name for `{host}`,
/// and waits for a new `halvard up` there. Without a command, someone else must reboot it. It
/// takes the hosts in `only`, or all.
void reboot_hosts(shell::RealEnv& env, const Cluster& cluster, const TurnOptions& options,
                  const std::string& command, const std::vector<std::string>& only);

/// The highest level that all working hosts' programs have, which may be in force already. Throws
/// `Error` if any of those hosts does not answer, or has processes that have yet to be upgraded.
Level common_level(const Facility& facility, const std::map<std::string, ProgramReport>& programs);

/// Puts that level in force for good.
void order_level(shell::RealEnv& env, const Cluster& cluster, const LevelRecord& order);

}  // namespace halvard::cluster
