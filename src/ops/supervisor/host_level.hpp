#pragma once

// A program runs only beside processes, and on data, of a format level that it has.

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/access/host_record.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// `halvard up` reports its `working_level` so. One that does not is older than the first level.
inline constexpr const char* kWorkingLevelMetric = "protocol";
/// A host is silent while it waits for its disk, or for other hosts.
inline constexpr Duration kVersionPatience = 10s;

/// For a host where nothing runs yet, which will work at this program's oldest level or above.
void note_fresh_start(const std::filesystem::path& data);
/// The level of the processes that run on this data directory, or 0.
Level working_level(const std::filesystem::path& data);

/// Throws `Error` unless a program with these levels can run beside those processes.
void require_level(const std::filesystem::path& data, Levels levels = program_levels());
/// The same for this program, and any of these hosts that answers. Returns whether any does. Only a
/// host that takes a connection, and then says nothing, is waited for until `limit`.
bool require_level(shell::RealEnv& env, const std::vector<std::string>& hosts,
                   Duration limit = kVersionPatience);

/// Records the highest level among `heard` and the host's own directory and disks in all of those,
/// and returns it. Data of an earlier level gets the program's oldest. Throws `Error`.
LevelRecord record_level(const Cluster& cluster, LevelRecord heard = {});
/// The highest level of those that belong to this cluster.
LevelRecord highest_level(const Cluster& cluster, const HostRecords& records);

}  // namespace halvard::cluster
