#pragma once

// No log node, archiver or etcd member touches its directory before it knows that it is its own.

#include <optional>
#include <string>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Why a process's directory is not to be used, as far as this host can tell by itself: it is
/// another's, or its disk is not mounted. One with no label is new, or older than labels, and
/// passes.
std::optional<std::string> disk_objection(const Cluster& cluster, const Address& address);

/// Whether the directory is on this host, and what it holds may be read as this cluster's.
bool holds_own_data(const Cluster& cluster, const Address& address);

/// Returns once the process may use its directory, which is then labelled and private. Until then
/// it leaves the directory alone, and notes a `Hindrance`. A log node's must also continue the
/// history in etcd, unless that very disk has been in use here since `halvard up` last
/// started. `env` may be left listening, and must not run again.
void await_own_disk(shell::RealEnv& env, const Cluster& cluster, const Process& process);

/// For each start of `halvard up`: the directory may have been restored or cloned since the last. A
/// process that is left over, as one that is slow to die, does not show that it has not.
void forget_disks_in_use(const std::filesystem::path& run_directory);

}  // namespace halvard::cluster
