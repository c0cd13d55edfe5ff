#pragma once

#include "cluster/healing/groups.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Asks every archiver what it holds, and returns the hosts that hold the same entries. One that
/// does not answer within `limit` may share some with any other host, unless it is drained.
HostGroups ask_holding_groups(shell::RealEnv& env, const Facility& facility, Duration limit);

}  // namespace halvard::cluster
